// What do staleness rules cost in model quality, and save in traffic, at hundreds of workers?
//
// A click model learns a hidden factorisation machine from Criteo-shaped ids. Workers move in
// rounds: all read and compute, then all push (or in turn, with staggered=1). Only the coherence and update rules vary.
//
//   g++ -O3 -march=native -ffast-math -fno-finite-math-only -fopenmp -DDIM=16 rules.cpp -o sim
//   ./sim make=1                       # writes clicks.bin once (7 GB)
//   ./sim                              # no cache, windowed Adagrad, 500 workers (3 minutes, 4 GB)
//   ./sim read=64 write=64 safety=10   # earned staleness (8 GB)
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <deque>
#include <map>
#include <string>
#include <vector>

constexpr int F = 26, D = DIM, H = 32;  // fields; floats a row (0 is the linear weight); hidden units
constexpr uint32_t CARD[F] = {1460, 583, 10131227, 2202608, 305,  24,   12517, 633,     3,  93145, 5683,   8351593, 3194,
                              27,   14992, 5461306, 10,     5652, 2173, 4,     7046547, 18, 15,    286181, 105,     142572};
constexpr size_t TRAIN = 64'000'000, HELD = 1'000'000;
constexpr double SKEW = 1.1;
constexpr uint32_t UNCACHED = ~0u, TAIL=~1u;

struct Sample { uint32_t rank[F]; float label; };
struct Vec {
  float x[D] = {};
  float& operator[](int i) { return x[i]; }
  float operator[](int i) const { return x[i]; }
  void add(const Vec& v, float scale = 1) { for (int d = 0; d < D; d++) x[d] += scale * v[d]; }
};

std::map<std::string, double> args;
uint32_t first_id[F + 1];

double arg(const char* key, double fallback) { return args.count(key) ? args[key] : fallback; }
uint64_t mix(uint64_t z) {
  z += 0x9e3779b97f4a7c15;
  z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
  z = (z ^ z >> 27) * 0x94d049bb133111eb;
  return z ^ z >> 31;
}
double unit(uint64_t z) { return (mix(z) >> 11) * 0x1p-53; }
float noise(uint64_t z) { return (unit(z) - .5) * 3.4641; }  // variance 1
double dither(uint64_t row, uint64_t salt) { return .5 + .5 * unit(row << 32 ^ salt); }
float dot(const Vec& a, const Vec& b) { float s = 0; for (int d = 0; d < D; d++) s += a[d] * b[d]; return s; }
float sigmoid(float z) { return 1 / (1 + std::exp(-z)); }
double log_loss(float z, float y) { return std::max(z, 0.f) - z * y + std::log1p(std::exp(-std::fabs(z))); }

// Rounds to `bits` a float under one scale, without bias. 0 leaves the vector exact.
Vec quantise(Vec v, int bits) {
  static uint64_t draw;
  if (!bits) return v;
  float most = 1e-30f;
  for (int d = 0; d < D; d++) most = std::max(most, std::fabs(v[d]));
  float step = most / ((1 << (bits - 1)) - 1);
  uint64_t r = mix(draw++);
  for (int d = 0; d < D; d++) v[d] = step * std::floor(v[d] / step + ((mix(r+d) & 255) + .5f) / 256);
  return v;
}

float factorisation_machine(const Vec* rows, Vec& sum) {
  sum = {};
  float pairs = 0;
  for (int f = 0; f < F; f++) sum.add(rows[f]), pairs -= dot(rows[f], rows[f]) - rows[f][0] * rows[f][0];
  return -1.5f + sum[0] + .5f * (pairs + dot(sum, sum) - sum[0] * sum[0]);
}

// The deep half of DeepFM. Its weights are synchronous, as under all-reduce, and stepped by Adam.
struct Tower {
  static constexpr int IN = F * D, N = (IN + 1) * H;
  std::vector<float> w, g, m, v;
  float hidden[H];
  explicit Tower(uint64_t seed) : w(N), g(N), m(N), v(N) { for (int i = 0; i < N; i++) w[i] = .1f * noise(seed << 40 ^ i ^ 1ull << 60); }
  float forward(const Vec* rows) {
    const float* x = rows->x;
    float z = 0;
    for (int h = 0; h < H; h++) {
      float a = 0;
      for (int i = 0; i < IN; i++) a += w[h * IN + i] * x[i];
      z += w[IN * H + h] * (hidden[h] = std::max(a, 0.f));
    }
    return z;
  }
  void backward(const Vec* rows, float error, Vec* grads) {
    const float* __restrict x = rows->x;
    float* __restrict dx = grads->x;
    for (int h = 0; h < H; h++) {
      if (hidden[h] <= 0) continue;
      float e = error * w[IN * H + h];
      g[IN * H + h] += error * hidden[h];
      for (int i = 0; i < IN; i++) g[h * IN + i] += e * x[i], dx[i] += e * w[h * IN + i];
    }
  }
  void step(int t) {
    float rate = 2e-3f * std::sqrt(1 - std::pow(.99f, t + 1)) / (1 - std::pow(.9f, t + 1));
    for (int i = 0; i < N; i++) {
      m[i] += .1f * (g[i] - m[i]), v[i] += .01f * (g[i] * g[i] - v[i]);
      w[i] -= rate * m[i] / (std::sqrt(v[i]) + 1e-8f), g[i] = 0;
    }
  }
};

void make_clicks(Sample* s) {
  double loss = 0;
#pragma omp parallel for reduction(+ : loss)
  for (size_t i = 0; i < TRAIN + HELD; i++) {
    Vec rows[F], sum;
    for (int f = 0; f < F; f++) {
      double lo = std::pow(.5, 1 - SKEW), hi = std::pow(CARD[f] + .5, 1 - SKEW);
      s[i].rank[f] = std::min<uint32_t>(CARD[f] - 1, std::pow(lo + unit(i * 32 + f) * (hi - lo), 1 / (1 - SKEW)) - .5);
      for (int d = 0; d < D; d++) rows[f][d] = noise(uint64_t(first_id[f] + s[i].rank[f]) * D + d + (1ull << 50)) * (d ? .125f : .2f);
    }
    float z = factorisation_machine(rows, sum);
    s[i].label = unit(i * 32 + 31) < sigmoid(z);
    if (i >= TRAIN) loss += log_loss(z, s[i].label);
  }
  printf("the hidden model's log loss: %.5f\n", loss / HELD);
}

struct Row {
  Vec w, window;
  uint32_t prev_at; Vec prev,cur;  // window: the sum of the gradients that overlap in time
  float squares;
  uint32_t version, samples, window_opened;
  uint32_t last_mark, next_mark;  // next_mark is 0 until the row is watched
};
struct Copy { Vec w, g; float rate, budget, g2; Vec base; uint32_t version, clock, samples, dirty_since, pending; bool held, watched; };
struct Push { uint32_t id, updates, samples, read_at, clock; Vec g; };
struct Use { uint32_t id, slot, samples; Vec w, g; };
struct Dirty { uint32_t id, slot, since; };

int main(int argc, char** argv) {
  std::string name;
  for (int i = 1; i < argc; i++) {
    char* equals = strchr(argv[i], '=');
    args[std::string(argv[i], equals)] = atof(equals + 1);
    name += std::string(argv[i]) + ' ';
  }
  for (int f = 0; f < F; f++) first_id[f + 1] = first_id[f] + std::min(CARD[f],400001u);
  size_t bytes = (TRAIN + HELD) * sizeof(Sample);
  int fd = open("clicks.bin", O_RDWR | O_CREAT, 0644);
  if (ftruncate(fd, bytes)) return 1;
  auto* data = (Sample*)mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  if (arg("make", 0)) return make_clicks(data), 0;

  const int W = arg("workers", 500), B = arg("batch", 128), rounds = TRAIN / W / B;
  const double read = arg("read", 0) * W;    // read bound, given in rounds of W updates
  const double write = arg("write", 1);      // write bound, in a worker's own updates
  const double safety = arg("safety", 1e9);  // earned staleness: safety * version / sqrt(samples) updates
  const uint32_t age = arg("age", 64);       // rounds that a gradient may wait
  const uint32_t het = arg("het", 0);        // the HET paper's clocks with this bound; use with sgd=1
  const int lag = arg("lag", 0);             // rounds by which reads run ahead of pushes (prefetch)
  const double late = arg("late", 0);        // ...except unearned rows that a batch holds this many times
  const bool staggered = arg("staggered", 0);  // no barrier: a worker's pushes land just before its own next read
  const double span = arg("span", 1);        // a window lasts this many times a push's delay
  const bool first_alone = arg("first_alone", 0);  // a push that missed nothing is a step of its own
  const int row_bits = arg("row_bits", 0), grad_bits = arg("grad_bits", 0);
  const bool sgd = arg("sgd", 0), windowed = arg("window", 1), deep = arg("deep", 0);
  const float lr = arg("lr", .05), first_squares = arg("acc",.1);
  const uint64_t seed = arg("seed", 0);
  const uint32_t top = het || read > 0 ? arg("top", 4096) : 0;  // a cache holds each field's top ranks

  uint32_t first_slot[F + 1] = {};
  for (int f = 0; f < F; f++) first_slot[f + 1] = first_slot[f] + std::min(top, CARD[f]);
  std::vector<Row> table(first_id[F]);
  for (uint32_t id = 0; id < first_id[F]; id++) {
    table[id].squares = first_squares;
    for (int d = 1; d < D; d++) table[id].w[d] = .01f * noise(uint64_t(id) * D + d + (seed << 40));
  }
  std::vector<std::vector<Copy>> caches(W, std::vector<Copy>(first_slot[F]));
  std::vector<std::deque<Dirty>> dirty(W);
  std::vector<Push> pushes;
  std::vector<std::deque<std::vector<Push>>> in_flight(staggered ? W : 1, std::deque<std::vector<Push>>(lag + 1));
  Tower tower(seed);
  struct { double lookups, distinct, pulled, checked, announced, pushed, busiest, late; } total = {}, now;

  auto rate = [&](const Row& r) { return sgd ? lr : lr / std::sqrt(r.squares); };
  const float cap=arg("cap",4), alpha=arg("alpha",.5), beta=arg("beta",.5), eff=arg("eff",0), wf=arg("wf",1), steer=arg("steer",0), dc=arg("dc",0), rel=arg("rel",1e9), ramp=arg("ramp",0);
  float gain[24]; for(auto&g:gain) g=1; double ko[24]={},kp[24]={},KO[24]={},KP[24]={},KN[24]={}, dd=0,ww=0, sigma=.03, prog=1;
  auto cls=[&](const Row& r){ return std::min(23,ilogbf(r.samples+1.f)); };
  auto earned = [&](const Row& r) { float v=r.version+1e-3f,c=(r.samples+1.f)/(v+1); float e=safety*100*(alpha==.5f?sqrtf(v*1e-4f):powf(v*1e-4f,alpha))/(sqrtf(c)*std::min(cap,sqrtf(c)));
    if(eff) e*=sqrtf(r.squares/(sigma*(r.samples+1))); return double(std::min(e*gain[cls(r)],rel*v)); };
  auto budget = [&](const Row& r) { return std::min(earned(r), read); };
  auto flush = [&](uint32_t id, Copy& c) {
    if (c.pending) pushes.push_back({id, c.pending, c.samples, c.version, c.clock, c.g});
    c.g = {}, c.pending = c.samples = 0;
  };
  // Windowed Adagrad: gradients that overlap in time add up to one step on their sum.
  auto apply = [&](const std::vector<Push>& batch) {
    for (size_t i = 0; i < batch.size(); i++) {
      if (i + 8 < batch.size()) __builtin_prefetch(&table[batch[i + 8].id]);
      const Push& p = batch[i];
      Row& r = table[p.id];
      Vec g = quantise(p.g, grad_bits);
      if (!windowed || r.version - r.window_opened > span * (r.version - p.read_at)) { if(dc) r.prev=r.cur, r.prev_at=r.window_opened, r.cur=r.w; r.window = {}, r.window_opened = r.version; }
      if (dc && p.read_at<r.version) { // remove the part of the error that steps since the read have already mended
        float share=std::min(1.f,float(r.version-p.read_at)/ (r.version-r.prev_at+1)); Vec d=r.w; d.add(r.prev,-1); float gg=dot(g,g)+1e-12f; g.add(g, dc*share*dot(g,d)); (void)gg; }
      float before = rate(r);
      r.squares = std::max(first_squares, r.squares + (dot(g, g) + 2 * dot(g, r.window)) / D);
      r.w.add(r.window, before - rate(r));
      r.w.add(g, -rate(r));
      if (!first_alone || p.read_at < r.version) r.window.add(g);
      r.version = het ? std::max(r.version, p.clock) : r.version + p.updates;
      r.samples += p.samples;
      if (het || r.version <= r.next_mark || (!r.next_mark && budget(r) < 2 * W)) continue;
      now.announced += r.next_mark ? W : 0;
      r.last_mark = r.version, r.next_mark = r.version + budget(r) * dither(p.id, r.version);
    }
  };
  auto serve = [&](int worker, Use& u) {
    const Row& r = table[u.id];
    if (u.slot == TAIL) return void(now.pulled++);
    if (u.slot == UNCACHED) return now.pulled++, void(u.w = quantise(r.w, row_bits));
    Copy& c = caches[worker][u.slot];
    bool fresh = c.held && (het         ? c.clock <= c.version + het && r.version <= c.clock + het
                            : c.watched ? c.version >= r.last_mark
                                        : r.version - c.version <= c.budget);
    now.checked += fresh && !c.watched;
    if (!fresh) {
      if (c.held && r.version>c.version+4 && c.g2>0) { Vec d=r.w; d.add(c.base,-1); float o=dot(d,d), q=(r.version-c.version)*rate(r)*c.rate*c.g2; int k=cls(r); ko[k]+=o/(rate(r)*c.rate); kp[k]+=q/(rate(r)*c.rate); KN[k]++; dd+=o*u.samples; ww+=dot(r.w,r.w)*u.samples; }
      c.base=r.w;
      c.w = quantise(r.w, row_bits), c.rate = rate(r), c.budget = budget(r), c.held = true, c.watched = r.next_mark;
      c.w.add(c.g, -c.rate);  // a worker sees its own unpushed gradients
      if (het) flush(u.id, c);
      c.clock = c.version = het ? std::max(r.version, c.clock) : r.version;
      now.pulled++;
    }
    u.w = c.w;
  };
  auto buffer = [&](int worker, uint32_t round, const Use& u) {
    if (u.slot == TAIL) return void(now.pushed++);
    if (u.slot == UNCACHED) return pushes.push_back({u.id, 1, u.samples, table[u.id].version, 0, u.g});
    Copy& c = caches[worker][u.slot];
    c.g2=dot(u.g,u.g); if(table[u.id].version<1000&&u.samples==1) sigma+=1e-4*(c.g2/D-sigma);
    if (!c.pending) c.dirty_since = round;
    c.g.add(u.g), c.w.add(u.g, -c.rate), c.pending++, c.clock++, c.samples += u.samples;
    if (het) return;
    if (c.pending >= std::min<double>(write, wf * c.budget / W) * dither(u.id, worker ^ c.dirty_since << 10)) flush(u.id, c);
    else if (c.pending == 1) dirty[worker].push_back({u.id, u.slot, round});
  };

  auto send = [&](auto& queue) {  // reading a row late is the same as landing its pushes early
    for (const Push& p : pushes) {
      const Row& r = table[p.id];
      bool urgent = late && r.samples + p.samples >= late * (r.version + p.updates) && earned(r) < 2 * W;
      now.late += urgent;
      (urgent ? queue.front() : queue.back()).push_back(p);
    }
    now.pushed += pushes.size(), pushes.clear();
  };
  auto land = [&](auto& queue) { apply(queue.front()), queue.pop_front(), queue.emplace_back(); };

  std::vector<Use> uses;
  std::vector<int> use_of(B * F), seen(1 << int(std::ceil(std::log2(B * F * 2))));
  for (int round = 0; round < rounds; round++) {
    now = {};
    for (int worker = 0; worker < W; worker++) {
      const Sample* batch = data + (size_t(round) * W + worker) * B;
      if (staggered) land(in_flight[worker]);
      uses.clear(), std::fill(seen.begin(), seen.end(), -1);
      for (int i = 0; i < B * F; i++) {
        uint32_t f = i % F, rank = batch[i / F].rank[f], id = first_id[f] + std::min(rank,400000u), h = (id * 2654435761u >> 12) & (seen.size()-1);
        if (rank>=400000) { use_of[i]=uses.size(); uses.push_back({id,TAIL}); continue; }
        while (seen[h] >= 0 && uses[seen[h]].id != id) h = (h + 1) & (seen.size()-1);
        if (seen[h] < 0) {
          seen[h] = uses.size(), uses.push_back({id, rank < top ? first_slot[f] + rank : UNCACHED});
          __builtin_prefetch(&table[id]), __builtin_prefetch(&table[id].next_mark);
          if (rank < top) __builtin_prefetch(&caches[worker][uses.back().slot].rate);
        }
        uses[use_of[i] = seen[h]].samples++;
      }
      for (Use& u : uses) serve(worker, u);
      for (int i = 0; i < B; i++) {
        Vec rows[F], grads[F], sum;
        for (int f = 0; f < F; f++) rows[f] = uses[use_of[i * F + f]].w;
        float error = sigmoid(factorisation_machine(rows, sum) + (deep ? tower.forward(rows) : 0)) - batch[i].label;
        for (int f = 0; f < F; f++) grads[f].add(sum, error), grads[f].add(rows[f], -error), grads[f][0] = error;
        if (deep) tower.backward(rows, error, grads);
        for (int f = 0; f < F; f++) uses[use_of[i * F + f]].g.add(grads[f]);
      }
      for (const Use& u : uses) buffer(worker, round, u);
      for (auto& queue = dirty[worker]; !queue.empty() && queue[0].since + age <= uint32_t(round); queue.pop_front())
        if (Copy& c = caches[worker][queue[0].slot]; c.dirty_since == queue[0].since) flush(queue[0].id, c);
      now.distinct += uses.size();
      if (staggered) send(in_flight[worker]);
    }
    if (!staggered) send(in_flight[0]), land(in_flight[0]);
    if (deep) tower.step(round);
    if (round % std::max(1,2000/W)==0) for(int k=0;k<24;k++) if(KN[k]>300) { if(steer) gain[k]=std::clamp(gain[k]*(ko[k]/kp[k]>steer?.95f:1.02f),.1f,10.f); if(round>=rounds*3/4) KO[k]+=ko[k],KP[k]+=kp[k]; ko[k]=kp[k]=KN[k]=0; }
    if (round < rounds * 3 / 4) { dd=ww=0; continue; }  // traffic is counted over the last quarter
    total = {total.lookups + double(W) * B * F, total.distinct + now.distinct,   total.pulled + now.pulled,
             total.checked + now.checked,       total.announced + now.announced, total.pushed + now.pushed,
             std::max(total.busiest, now.pulled + now.pushed), total.late + now.late};
  }
  for (int i = 0; i <= lag; i++) for (auto& queue : in_flight) land(queue);
  for (int worker = 0; worker < W; worker++) {
    for (int f = 0; f < F; f++)
      for (uint32_t s = first_slot[f]; s < first_slot[f + 1]; s++) flush(first_id[f] + s - first_slot[f], caches[worker][s]);
    apply(pushes), pushes.clear();
  }

  double loss = 0, n = total.lookups, moved = total.pulled + total.pushed;
  for (size_t i = TRAIN; i < TRAIN + HELD; i++) {
    Vec rows[F], sum;
    for (int f = 0; f < F; f++) rows[f] = table[first_id[f] + std::min(data[i].rank[f],400000u)].w;
    loss += log_loss(factorisation_machine(rows, sum) + (deep ? tower.forward(rows) : 0), data[i].label);
  }
  printf("drift %.4f k",sqrt(dd/(ww+1e-9))); for(int k=7;k<24;k+=4) printf(" %.2f",KO[k]/(KP[k]+1e-9)); if(steer){printf(" gain");for(int k=7;k<24;k+=4) printf(" %.1f",gain[k]);} printf(" D=%d ",D);
  printf("loss %.5f | per lookup: distinct %.3f pulled %.3f checked %.3f announced %.3f pushed %.3f late %.4f | saving %.2fx, peak/mean %.2f | %s\n",
         loss / HELD, total.distinct / n, total.pulled / n, total.checked / n, total.announced / n, total.pushed / n, total.late / n,
         2 * total.distinct / moved, total.busiest * (rounds - rounds * 3 / 4) / moved, name.c_str());
}
