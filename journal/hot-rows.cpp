// The staleness rules in one process: caches in lockstep, with prefetch, late reads, marks and windows.
//
// A throwaway, kept for the variants that lost: see hot-rows.md. Each P(name, default) below is a flag, as in
//   ./a.out TRACE lr=0.05 gain=4 by_move=0.5      against      ./a.out TRACE lr=0.05 sync=1
// TRACE is 32-bit words: fields, rows, training samples, held-out samples, streams (1 to shuffle), and then each
// sample's dense row numbers and its label.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <algorithm>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <deque>
#include <map>
#include <numeric>
#include <random>
#include <string>
#include <vector>
using namespace std;
constexpr int D = 16, SHARDS = 8;
struct Vec { float x[D] = {}; float& operator[](int i) { return x[i]; } float operator[](int i) const { return x[i]; }
  void add(const Vec& v, float s = 1) { for (int d = 0; d < D; d++) x[d] += s * v[d]; } };
map<string, double> args;
double arg(const char* k, double f) { return args.count(k) ? args[k] : f; }
float dot(const Vec& a, const Vec& b) { float s = 0; for (int d = 0; d < D; d++) s += a[d] * b[d]; return s; }
float ms(const Vec& a) { return dot(a, a) / D; }
uint64_t mix(uint64_t z) { z += 0x9e3779b97f4a7c15; z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9; z = (z ^ z >> 27) * 0x94d049bb133111eb; return z ^ z >> 31; }
double unit(uint64_t z) { return (mix(z) >> 11) * 0x1p-53; }
double log_loss(float z, float y) { return max(z, 0.f) - z * y + log1p(exp(-fabs(z))); }
struct Row { Vec w, opening, sum; float sq, osq, excess, occ = 1, shared = 1, rate = 0; uint32_t version, opened, mark, writer, steps, last_round, joined; bool open, watched; };
struct Copy { Vec w, held; float sq, hsq, exact_hold; uint32_t version, own, buffered, samples, steps, unserved, hold, pushes, since, read_round; bool has, late, watched, cached, seen, fresh; uint32_t next_use; };
struct Push { uint32_t id, updates, samples, read_at, steps; float sq; Vec g; };
struct Use { uint32_t id, samples, updates, last; Copy* c; };
struct Batch { vector<Use> uses; vector<int> of; };
struct Cache { vector<uint64_t> index = vector<uint64_t>(1024); deque<Copy> copies; Batch b[3]; vector<Push> out[SHARDS]; deque<pair<uint32_t,uint32_t>> dirty;
  uint64_t& cell(uint32_t id) { size_t m = index.size() - 1, at = mix(id) & m; while (index[at] && index[at] >> 32 != id + 1) at = (at + 1) & m; return index[at]; }
  Copy* get(uint32_t id) { if (uint64_t f = cell(id)) return &copies[uint32_t(f)];
    if (copies.size() * 2 > index.size()) { auto old = move(index); index.assign(old.size() * 2, 0); for (uint64_t f : old) if (f) cell((f >> 32) - 1) = f; }
    cell(id) = uint64_t(id + 1) << 32 | copies.size(); return &copies.emplace_back(); } };
struct Layer { int n, m; vector<float> w, g, m1, m2;  // w[i*m+j], the bias last
  Layer(int n, int m, mt19937_64& r) : n(n), m(m), w((n + 1) * m), g(w), m1(w), m2(w) { for (auto& x : w) x = (2 * unit(r()) - 1) / sqrt(n); }
  void fwd(const float* __restrict in, float* __restrict out, bool relu) { memcpy(out, &w[n * m], 4 * m); for (int i = 0; i < n; i++) if (in[i] != 0) { const float* p = &w[i * m]; for (int j = 0; j < m; j++) out[j] += in[i] * p[j]; } if (relu) for (int j = 0; j < m; j++) out[j] = max(out[j], 0.f); }
  void back(const float* __restrict in, const float* __restrict d, float* __restrict din) { for (int j = 0; j < m; j++) g[n * m + j] += d[j];
    for (int i = 0; i < n; i++) { float s = 0; if (in[i] != 0) { float* __restrict q = &g[i * m]; const float* p = &w[i * m]; for (int j = 0; j < m; j++) q[j] += in[i] * d[j], s += p[j] * d[j]; } din[i] = s; } }
  void step(int t) { float a = 1e-3 * sqrt(1 - pow(.999, t)) / (1 - pow(.9, t)); for (size_t i = 0; i < w.size(); i++) m1[i] += .1f * (g[i] - m1[i]), m2[i] += .001f * (g[i] * g[i] - m2[i]), w[i] -= a * m1[i] / (sqrt(m2[i]) + 1e-6f), g[i] = 0; } };
#define P(name, v) const float name = arg(#name, v)
int main(int argc, char** argv) {
  for (int i = 2; i < argc; i++) { char* e = strchr(argv[i], '='); args[string(argv[i], e)] = atof(e + 1); }
  struct stat about; int fd = open(argv[1], O_RDONLY); if (fstat(fd, &about)) return perror(argv[1]), 1;
  auto* file = (const uint32_t*)mmap(0, about.st_size, PROT_READ, MAP_SHARED, fd, 0);
  const uint32_t F = file[0], ROWS = file[1], TRAIN = file[2], HELD = file[3], STREAMS = file[4], *data = file + 5;
  const bool sync = arg("sync", 0), deep = arg("deep", 0), nocache = arg("nocache", 0);
  const int W = arg("workers", 8), C = sync ? 1 : arg("caches", W), K = W / C, B = arg("batch", 128), EPOCHS = arg("epochs", 1), rounds = min<double>(arg("rounds", 1e9), size_t(TRAIN) * EPOCHS / W / B);
  const uint64_t seed = arg("seed", 0); mt19937_64 rng(seed), noise(seed + 1000 * arg("noise", 0));
  P(lr, .05); P(gain, 1); P(prefetch, 1); P(early, 30); P(extra, .3); P(early_extra, extra); P(late_factor, 15); P(late_occ, 1.5); P(window_rule, 1); P(warmup, 0);
  P(hold_factor, 1); P(extrapolate, 0); P(by_move, 0); P(late_all, 0); P(cross, 1); P(occ_power, 1); P(age_power, .5); P(late_rate, 0); P(late_exact, 0); P(stale_cross, 1);
  P(by_squares, 0); P(hold_by_move, 0); P(own_weight, 1); P(lookahead, 0); P(trace, 0); P(late_scale, 0);
  const float first = min(.036f / (lr * 4), .23f), scale = arg("scale", first * gain), crowd = pow(C, .35f);
  vector<uint32_t> order;
  if (STREAMS == 1) for (int e = 0; e < EPOCHS; e++) { order.resize(order.size() + TRAIN); iota(order.end() - TRAIN, order.end(), 0); shuffle(order.end() - TRAIN, order.end(), rng); }
  auto sample = [&](size_t t, int c, int i) { size_t w = c * K + i / B, j = i % B;
    size_t at = STREAMS == 1 ? order[(t * W + w) * B + j] : STREAMS == 0 ? ((t + seed * 37) * W * B + w * B + j) % TRAIN : w * (TRAIN / STREAMS) + t * B + j;
    return data + at * (F + 1); };
  vector<Row> table(ROWS);
  for (uint32_t id = 0; id < ROWS; id++) { table[id].sq = deep ? 1e-12 : .1f; for (int d = 0; d < D; d++) table[id].w[d] = .0346f * (unit(uint64_t(id) * D + d + (seed << 40)) - .5); }
  Layer l1(F * (D - 1), 64, rng), l2(64, 32, rng), l3(32, 1, rng);
  vector<Cache> caches(C); int t = 0; float rate = lr;
  double distinct = 0, pulled = 0, pushed = 0, trained = 0, meter = 0, meter_new = 0, meter_late = 0, late_reads = 0, late_steps = 0, meter_hot = 0;
  auto shard_of = [](uint32_t id) { return mix(id) >> 40 & (SHARDS - 1); };
  auto earned = [&](const Row& r) { return scale * crowd * (age_power == .5f ? sqrt(r.version) : 20 * pow(r.version / 400.f, age_power)) / (occ_power == 1 ? r.occ : pow(r.occ, occ_power)); };
  auto budget = [&](uint32_t id, const Row& r) { return uint32_t(earned(r) * (.5 + .5 * unit(id * 77ull))); };
  auto terms = [&](const Row& r, Copy& c) {
    c.hold = min<float>(hold_factor * earned(r) / max(r.shared * max(C - 1, 1), 1e-3f) + .5f, 6e4f) * (r.version > 0), c.watched = r.watched;
    c.exact_hold = hold_factor * earned(r) / max(r.shared * max(C - 1, 1), 1e-3f);
    c.late = r.occ > late_occ && late_factor * first * sqrt(r.version / r.occ) < (C > 16 ? 2 : 1) * W;
    if (late_rate) c.late |= r.version && r.rate * exp(-max(0.f, t - 1.f - r.last_round) / 4) * r.occ * lr * 4 > late_rate * sqrt(r.version) ;
    if (late_scale) c.late |= r.occ > late_occ && earned(r) < late_scale * W; };
  auto flush = [&](int who, uint32_t id, Copy& c) { if (!c.buffered) return;
    Push p{id, c.buffered, c.samples, c.version + c.own - min(c.unserved, c.version + c.own), c.steps, c.hsq}; p.g.add(c.held, sqrt(c.sq));
    caches[who].out[shard_of(id)].push_back(p), c.own += c.buffered, c.held = {}, c.hsq = 0, c.buffered = c.samples = c.steps = 0, c.pushes++; };
  auto apply = [&](int who, const Push& p) { Row& r = table[p.id]; pushed++;
    bool expects = window_rule == 2 || ((window_rule == 1 || r.version < 16) && (p.samples > 1 || t < 8));
    bool alone = p.read_at >= r.version, joins = !alone && r.open && p.read_at <= r.opened && !(C <= 16 && r.writer == uint32_t(who));
    if (!joins) r.opened = r.version, r.opening = r.w, r.osq = r.sq, r.sum = {}, r.excess = 0, r.steps = 1, r.joined = 0, r.open = !alone || expects;
    r.excess += p.sq - ms(p.g) - 2 * (1 - (p.steps > 1 ? stale_cross : cross)) * dot(r.sum, p.g) / D, r.steps = max(r.steps, p.steps), r.sum.add(p.g), r.joined += p.updates;
    r.sq = r.osq + max(ms(r.sum) + r.excess, ms(r.sum) / r.steps * (cross == 1)), r.w = r.opening, r.w.add(r.sum, -rate / sqrt(r.sq));
    if (r.version) r.shared += .1f * ((uint32_t(who) != r.writer) - r.shared);
    r.rate = r.rate * exp(-float(t - r.last_round) / 4) + p.updates * .22f, r.last_round = t;
    r.version += p.updates, r.writer = who, r.occ = max(1.f, r.occ + (p.samples - r.occ * p.updates) / max<float>(min(r.version, 256u), p.updates));
    uint32_t b = budget(p.id, r); bool watched = b >= 2u * W && !by_move && !by_squares;
    if (!r.watched || !watched || r.version - r.mark > b) r.mark = r.version;
    r.watched = watched; };
  auto read = [&](Use& u, bool is_late) { const Row& r = table[u.id]; Copy& c = *u.c; uint32_t lag = r.version - c.version - c.own;
    if (c.has && !nocache) {
      if (c.watched && r.mark <= c.version + 0 && !is_late) return;
      bool good = lag <= min(budget(u.id, r), r.watched ? r.version - r.mark : ~0u);
      if (by_move && lag) { Vec d = r.w; d.add(c.held, -rate), d.add(c.w, -1); good = ms(d) / (lr * lr) * r.version <= by_move * budget(u.id, r); }
      if (by_squares && lag) good = (r.sq + c.hsq - c.sq) / r.sq * r.version <= by_squares * budget(u.id, r);
      if (is_late && late_exact) good = false;
      if (!lag || good) { terms(r, c); if (!lag) c.version = r.version, c.own = 0; return; } }
    if (c.has) c.unserved += lag; else c.unserved = 0;
    c.w = r.w, c.sq = r.sq + c.hsq;
    if (extrapolate && is_late && r.open && r.occ > 3 && r.joined < uint32_t(W) && r.last_round == uint32_t(t)) { Vec s; s.add(r.sum, 1 + extrapolate * (float(W) / r.joined - 1)); c.w = r.opening, c.w.add(s, -rate / sqrt(r.osq + ms(s))); }
    c.w.add(c.held, -rate), c.version = r.version, c.own = 0, c.has = c.fresh = true, terms(r, c), pulled++; };
  vector<int> seen(size_t(1) << int(ceil(log2(K * B * F * 2.))));
  auto draw = [&](int who, int round) { Batch& b = caches[who].b[round % 3]; b.uses.clear(), b.of.resize(K * B * F); if (round >= rounds) return; fill(seen.begin(), seen.end(), -1);
    for (int i = 0; i < K * B; i++) { auto ids = sample(round, who, i); for (uint32_t f = 0; f < F; f++) { uint32_t id = ids[f], at = (id * 2654435761u >> 8) & (seen.size() - 1);
      while (seen[at] >= 0 && b.uses[seen[at]].id != id) at = (at + 1) & (seen.size() - 1);
      if (seen[at] < 0) seen[at] = b.uses.size(), b.uses.push_back({id, 0, 0, ~0u});
      Use& u = b.uses[b.of[i * F + f] = seen[at]]; u.samples++, u.updates += u.last != uint32_t(i / B), u.last = i / B; } }
    for (Use& u : b.uses) u.c = caches[who].get(u.id), distinct += u.updates; };
  vector<float> in(F * D), din(F * D); float h1[64], h2[32], d1[64], d2[32];
  auto logit = [&](auto row, Vec& sum) { float lengths = 0, z = -1.5f;
    for (uint32_t f = 0; f < F; f++) { const Vec& v = row(f); sum.add(v), lengths += dot(v, v) - v[0] * v[0]; if (deep) memcpy(&in[f * (D - 1)], &v.x[1], 4 * (D - 1)); }
    if (deep) l1.fwd(in.data(), h1, 1), l2.fwd(h1, h2, 1), l3.fwd(h2, &z, 0);
    return z + sum[0] + .5f * (dot(sum, sum) - sum[0] * sum[0] - lengths); };
  for (int who = 0; who < C; who++) { draw(who, 0), draw(who, 1); for (Use& u : caches[who].b[0].uses) read(u, false); }
  vector<Vec> g; vector<int> perm(C); iota(perm.begin(), perm.end(), 0);
  vector<vector<Use*>> ahead(C * SHARDS), now(C * SHARDS); bool requested = false;
  for (t = 0; t < rounds; t++) { double bias = 0; rate = lr * min(1.f, (t + 1) / max(warmup, 1.f));
    for (int who = 0; who < C; who++) { Batch& b = caches[who].b[t % 3]; g.assign(b.uses.size(), Vec{});
      for (int i = 0; i < K * B; i++) { Vec sum; float z = logit([&](int f) -> const Vec& { return b.uses[b.of[i * F + f]].c->w; }, sum);
        float label = sample(t, who, i)[F], e = 1 / (1 + exp(-z)) - label; trained += log_loss(z, label), bias += e;
        if (deep) l3.back(h2, &e, d2), l2.back(h1, d2, d1), l1.back(in.data(), d1, din.data());
        for (uint32_t f = 0; f < F; f++) { int k = b.of[i * F + f]; float linear = g[k][0] + e; g[k].add(sum, e), g[k].add(b.uses[k].c->w, -e), g[k][0] = linear;
          if (deep) for (int d = 1; d < D; d++) g[k][d] += din[f * (D - 1) + d - 1]; } }
      if (lookahead) for (Use& u : caches[who].b[(t + 1) % 3].uses) u.c->next_use = t + 1;
      for (size_t k = 0; k < b.uses.size(); k++) { Use& u = b.uses[k]; Copy& c = *u.c; const Row& r = table[u.id];
        Vec d = c.w; d.add(r.w, -1), d.add(c.held, rate); (c.late ? meter_late : c.fresh ? meter_new : meter) += dot(g[k], d);
        meter_hot += rate * dot(g[k], c.held); c.fresh = false, c.unserved = 0, c.cached |= !nocache && !sync && (c.hold > 0 || c.seen), c.seen = true;
        c.sq += ms(g[k]), c.hsq += ms(g[k]); float s = 1 / sqrt(c.sq);
        c.w.add(g[k], -rate * s * (u.samples > 4 * u.updates ? own_weight : 1)), c.held.add(g[k], s), c.buffered += u.updates, c.samples += u.samples;
        if (!c.steps++) c.since = t;
        float share = .5 + .5 * unit(uint64_t(u.id) << 32 ^ who << 20 ^ c.pushes);
        if (lookahead) share *= c.next_use == uint32_t(t + 1) ? lookahead : 1 / lookahead;
        if (!c.cached || t < 4 || c.steps >= 56 * share || (hold_by_move ? hold_by_move * ms(c.held) * c.version >= c.exact_hold * share : c.buffered >= c.hold * share)) flush(who, u.id, c);
        if (!c.cached && !lookahead && (sync || !prefetch)) c.has = false; } }
    if (trace) printf("%.2f ", bias / W / B);
    if (deep) l1.step(t + 1), l2.step(t + 1), l3.step(t + 1);
    bool is_early = sync || !prefetch || t + 1 < early;
    for (int who = 0; who < C; who++) { draw(who, t + 2); bool needed = false;
      for (int s = 0; s < SHARDS; s++) ahead[who * SHARDS + s].clear(), now[who * SHARDS + s].clear();
      if (!is_early) for (Use& u : caches[who].b[(t + 2) % 3].uses) ahead[who * SHARDS + shard_of(u.id)].push_back(&u);
      for (Use& u : caches[who].b[(t + 1) % 3].uses) { bool late = u.c->late || (!u.c->version && u.samples >= 2) || late_all;
        needed |= !requested || (late && (u.c->version >= uint32_t(max(C, 6)) || u.samples >= 6));
        if (!requested || late) now[who * SHARDS + shard_of(u.id)].push_back(&u); }
      for (int s = 0; s < SHARDS; s++) if (!needed) now[who * SHARDS + s].clear(); else if (requested) late_reads += now[who * SHARDS + s].size();
      late_steps += needed; }
    shuffle(perm.begin(), perm.end(), noise);
    for (int s = 0; s < SHARDS; s++) { for (int i = 0; i < C / 2; i++) swap(perm[noise() % C], perm[noise() % C]);
      vector<vector<int>> at(C); float e = t + 1 < early ? early_extra : extra;
      for (int k = 0; k < C; k++) at[min<int>(C - 1, k + e * C + unit(noise()))].push_back(perm[k]);
      for (int k = 0; k < C; k++) { int who = perm[k]; auto& out = caches[who].out[s];
        for (size_t i = 0; i < out.size(); i++) { if (i + 8 < out.size()) for (int l = 0; l < 4; l++) __builtin_prefetch((char*)&table[out[i + 8].id] + 64 * l); apply(who, out[i]); }
        out.clear();
        for (Use* u : ahead[who * SHARDS + s]) read(*u, false);
        for (int reader : at[k]) for (Use* u : now[reader * SHARDS + s]) read(*u, requested || u->c->late); } }
    requested = !is_early; }
  double moved = pulled + pushed;
  for (int who = 0; who < C; who++) { for (uint64_t f : caches[who].index) if (f) flush(who, (f >> 32) - 1, caches[who].copies[uint32_t(f)]);
    for (auto& out : caches[who].out) for (auto& p : out) apply(who, p); }
  double loss = 0; moved = pulled + pushed;
  for (size_t i = TRAIN; i < size_t(TRAIN) + HELD; i++) { Vec sum; const uint32_t* ids = data + i * (F + 1); loss += log_loss(logit([&](int f) -> const Vec& { return table[ids[f]].w; }, sum), ids[F]); }
  printf("{\"loss\":%.7f,\"sv\":%.3f,\"pl\":%.3f,\"ps\":%.3f,\"m\":%.4f,\"mnew\":%.4f,\"mlate\":%.4f,\"mheld\":%.4f,\"lt\":%.4f,\"lsteps\":%.3f}\n", loss / HELD, 2 * distinct / moved, pulled / distinct, pushed / distinct, 100 * meter / trained, 100 * meter_new / trained, 100 * meter_late / trained, 100 * meter_hot / trained, late_reads / distinct, late_steps / C / rounds);
}
