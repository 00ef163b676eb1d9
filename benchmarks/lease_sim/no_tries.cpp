// One shard's calendar with a round in every step, an exact wire and up to 8 hosts, and the variants of journal/design/tagged-visits.md.
//
//   g++ -std=c++20 -O3 -march=native -ffast-math -fno-finite-math-only -Wno-psabi lease_sim.cpp -o sim
//   python pack_trace.py TRACE_FOLDER t0.bin
//   ./sim t0.bin batch=32 lr=.0177                       # synchronous
//   ./sim t0.bin batch=32 lr=.0177 slack=.045            # today's rule
//   ./sim t0.bin batch=32 lr=.0177 slack=.045 latch=.02  # the cure
//
// `agreed` is the measure. runs.txt has every run. In its first 13 lines `agreed` was an earlier form, without late reads.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <map>
#include <random>
#include <string>
#include <vector>

#ifndef DIM
#define DIM 16  // Floats in a row. The first is the linear weight.
#endif
#ifndef SHARDS
#define SHARDS 32
#endif
typedef float Vec __attribute__((vector_size(4 * DIM)));
typedef uint32_t Bits __attribute__((vector_size(4 * DIM)));
typedef unsigned __int128 Hosts;  // A bit for each.
using std::vector;

enum Optimizer { ROWWISE, ADAGRAD, SGD, ADAM };
enum Squares { OF_THE_SUM, OF_EACH_PUSH, OF_EACH_HOST_STEP };

std::map<std::string, double> given;
struct Options {
  static double get(const char* key, double fallback) {
    auto found = given.extract(key);
    return found ? found.mapped() : fallback;
  }
#define OPTION(type, name, fallback) type name = get(#name, fallback)
  // The run.
  OPTION(uint64_t, seed, 0);
  OPTION(int, hosts, 8);       // At most 128.
  OPTION(int, batch, 128);     // Of one host.
  OPTION(int, epochs, 1);
  OPTION(int, steps, 1e9);
  OPTION(float, lr, .05);
  OPTION(float, warmup, 1);
  OPTION(bool, decay, 0);      // The rate falls linearly to zero.
  OPTION(float, jump, 1);      // The rate is so many times lower until three quarters of the run are over.
  OPTION(int, optimizer, ROWWISE);
  OPTION(int, hidden, 0);      // 32 makes the model a DeepFM.
  // The rule.
  OPTION(int, stride, 0);      // The longest window. With 0, training is synchronous.
  OPTION(float, ramp, 256);    // The stride is at most the table's age over this, as a power of two.
  OPTION(bool, by_rate, 1);    // The age is at most the sum of all rates so far, over the present one.
  OPTION(int, least, 0);       // But it is at least this.
  OPTION(float, hot, 0);       // The threshold of Shard::heat, which has other units under SGD and Adam. With 0, no row is hot.
  OPTION(float, rank, .5);  // Rows are ranked by (n - 1) / (past + n) ^ rank.
  OPTION(int, form, 1); OPTION(int, ids, 26); OPTION(int, most, 1000000); OPTION(int, heldout, 500000);
  OPTION(float, length, 50); OPTION(float, views, 15); OPTION(float, mood, 1.5); OPTION(float, swing, .75); OPTION(float, taste, .7); OPTION(float, share, 1); OPTION(bool, local, 0); OPTION(int, extra, 0);
  OPTION(float, spare, 1);     // Occurrences that a row may always miss, unless the rate is very high.
  OPTION(int, cap, 1 << 30);   // The most hot rows, shared equally among the shards.
  OPTION(float, damp, 0);      // A cold row's step is shorter, by the occurrences that its gradients had not seen.
  OPTION(bool, half, 1);       // Hot rows' gradients are summed in bfloat16, host after host.
  // Leases that are counted in windows.
  OPTION(float, slack, 0); OPTION(int, late, 1); OPTION(float, damping, 4.25); OPTION(float, floor, .16); OPTION(float, early, 1);
  OPTION(int, own_squares, 0); OPTION(float, urgent, .7); OPTION(float, hold, 0); OPTION(float, minus, 1); OPTION(float, share_of_past, 1); OPTION(float, share_of_age, 9);
  OPTION(float, from_past, 0); OPTION(float, to_past, 1e30); OPTION(float, limit, 0); OPTION(float, burst, 0); OPTION(float, rest, 0); OPTION(float, guard, 0); OPTION(float, power, 1); OPTION(float, memory, 64); OPTION(float, late_from, 0); OPTION(float, late_to, 1e30); OPTION(float, held_from, 0); OPTION(float, held_to, 1e30); OPTION(float, surge, 0); OPTION(float, start, 1); OPTION(float, latch, 0); OPTION(int, wait, 512); OPTION(int, grace, 32);
  OPTION(int, shards, 4); OPTION(int, one_row_in, 1); OPTION(int, one_round_in, 1); OPTION(float, echo, 0); OPTION(float, sure, 3); OPTION(float, steady, 0); OPTION(float, gap, 0); OPTION(int, grow, 4); OPTION(float, back, 0); OPTION(bool, strict, 0); OPTION(bool, nominal, 0); OPTION(int, lead, 32);
  OPTION(int, longest, 64);    // In steps.
  // Devices that the rule does without. The first three cannot be combined with leases.
  OPTION(int, squares, OF_THE_SUM);  // What a cold row's step adds to Adagrad's accumulator.
  OPTION(float, weigh, 0);   
  OPTION(bool, own, 0);        // A host moves its copies by those of its own gradients that they lack.
  OPTION(float, stretch, 0);   // Under Adam, a cold row's step is multiplied by the steps that used it, to this power.

  bool needs_pushes() const { return squares || weigh || own; }
} *o;

inline uint64_t mix(uint64_t z) {
  z += 0x9e3779b97f4a7c15;
  z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
  z = (z ^ z >> 27) * 0x94d049bb133111eb;
  return z ^ z >> 31;
}
inline double unit(uint64_t z) { return int64_t(mix(z) >> 11) * 0x1p-53; }
inline float total(const Vec& a) { float sum = 0; for (int d = 0; d < DIM; d++) sum += a[d]; return sum; }
inline float square(const Vec& a) { return total(a * a); }
inline Vec root(Vec a) { for (int d = 0; d < DIM; d++) a[d] = std::sqrt(a[d]); return a; }
inline Vec to_bfloat16(Vec a) { Bits b = (Bits)a; return (Vec)((b + 0x7fff + (b >> 16 & 1)) & 0xffff0000); }
inline int count(Hosts it) { return std::popcount(uint64_t(it)) + std::popcount(uint64_t(it >> 64)); }
double log_loss(float z, float y) { return std::max(z, 0.f) - z * y + std::log1p(std::exp(-std::fabs(z))); }
template <class T> void warm(const T& it) { for (size_t at = 0; at < sizeof it; at += 64) __builtin_prefetch((const char*)&it + at); }
template <class T> T* zeroed(size_t length) {
  void* memory = mmap(0, length * sizeof(T) + 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  madvise(memory, length * sizeof(T), MADV_HUGEPAGE);
  return (T*)memory;
}

int now, steps, fields;
uint32_t row_count, held_out;

// A source of samples. Each is its ids, and then its label.
struct Source {
  virtual void fill(int step, int host, uint32_t* out) = 0;
  virtual void fill_held_out(uint32_t index, uint32_t* out) = 0;
};

// A file from pack_trace.py.
struct Trace : Source {
  const uint32_t* samples;
  uint32_t train;
  vector<uint32_t> order;

  Trace(const char* path) {
    struct stat about;
    int fd = open(path, O_RDONLY);
    if (fstat(fd, &about)) fprintf(stderr, "cannot open %s\n", path), exit(1);
    auto* file = (const uint32_t*)mmap(0, about.st_size, PROT_READ, MAP_SHARED, fd, 0);
    fields = file[0], row_count = file[1], train = file[2], held_out = file[3], samples = file + 5;
    // Real data is one stream, which the seed shuffles. Otherwise hosts share out the streams, and the seed moves their start.
    std::mt19937_64 random(o->seed);
    size_t streams = file[4], length = train / streams, each = o->hosts * o->batch / streams;
    if (!each) fprintf(stderr, "hosts x batch must be at least the %zu streams\n", streams), exit(1);
    for (int epoch = 0; streams == 1 && epoch < o->epochs; epoch++) {
      for (uint32_t i = 0; i < train; i++) order.push_back(i);
      std::shuffle(order.end() - train, order.end(), random);
    }
    for (size_t at = random() % each; streams > 1 && at + each <= length; at += each)
      for (size_t i = 0; i < each * streams; i++) order.push_back(i / each * length + at + i % each);
    steps = std::min<size_t>(o->steps, order.size() / (o->hosts * o->batch));
  }
  void copy(size_t index, uint32_t* out) const { std::copy_n(samples + index * (fields + 1), fields + 1, out); }
  void fill(int step, int host, uint32_t* out) override {
    for (int i = 0; i < o->batch; i++) copy(order[(size_t(step) * o->hosts + host) * o->batch + i], out + i * (fields + 1));
  }
  void fill_held_out(uint32_t index, uint32_t* out) override { copy(size_t(train) + index, out); }
};

// Samples that are drawn on the fly, after the workloads of the same names. Their time runs in steps, whatever the batch.
struct Generator : Source {
  struct Zipf {  // The inverse of the distribution, in straight pieces.
    vector<double> ranks;
    Zipf(uint32_t rows, double exponent) {
      const double low = std::pow(.5, 1 - exponent), high = std::pow(rows + .499, 1 - exponent);
      for (int i = 0; i <= 512; i++) ranks.push_back(std::pow(low + (high - low) * i / 512, 1 / (1 - exponent)) - .5);
    }
    uint32_t operator()(uint64_t bits) const {
      const double* piece = &ranks[bits >> 55];
      return int(piece[0] + (piece[1] - piece[0]) * int64_t(uint32_t(bits)) * 0x1p-32);
    }
  };
  typedef float Truth __attribute__((vector_size(32)));
  vector<uint32_t> starts;
  uint64_t state;

  void lay_out(const vector<uint32_t>& sizes) {  // A size of 0 shares the rows of the field before.
    for (uint32_t size : sizes) starts.push_back(size ? row_count : starts.back()), row_count += size;
    fields = sizes.size(), held_out = o->heldout, steps = o->steps;
    if (steps == 1e9) fprintf(stderr, "a generator needs steps=\n"), exit(1);
  }
  uint64_t draw() { return mix(state++); }
  double uniform() { return unit(state++); }
  static uint32_t attribute(uint64_t of, int salt, uint32_t values) { return (mix(of * 977 + salt) >> 32) * values >> 32; }
  static Truth truth(uint32_t id) {  // Eight hidden numbers, of variance 1.
    typedef uint8_t Bytes __attribute__((vector_size(8)));
    typedef int Ints __attribute__((vector_size(32)));
    return (__builtin_convertvector(__builtin_convertvector((Bytes)mix(id + (o->seed << 40) + (1ul << 39)), Ints), Truth) - 127.5f) / 73.9f;
  }
  static float pair(Truth a, Truth b) { return a[1] * b[1] + a[2] * b[2] + a[3] * b[3] + a[4] * b[4]; }
  // A visit has so many samples, which one host meets in the course of three or four steps.
  uint64_t visit(uint64_t place, int length) { return mix((place + draw() % (3 * o->batch)) / length + (o->seed << 56)); }
  void place_ids(std::initializer_list<uint32_t> values, uint32_t* out) const {
    for (int f = 0; f < fields; f++) out[f] = starts[f] + values.begin()[f];
  }
  virtual float logit(double time, uint64_t place, uint32_t* out) = 0;
  void sample(double time, uint64_t place, uint32_t* out) {
    state = mix(place + (o->seed << 56) + (1ul << 55));
    const float z = logit(time, place, out);
    out[fields] = uniform() * (1 + std::exp(-z)) < 1;
  }
  void fill(int step, int host, uint32_t* out) override {
    for (int i = 0; i < o->batch; i++) sample(step, (uint64_t(host) << 40) + uint64_t(step) * o->batch + i, out + i * (fields + 1));
  }
  void fill_held_out(uint32_t index, uint32_t* out) override { sample(steps, (1ul << 50) + index * 16ul, out); }
};

// Zipf ids in Criteo's 26 fields, of at most a million rows each.
struct Clicks : Generator {
  vector<Zipf> laws;
  Clicks() {
    const uint32_t most = o->most;
    vector<uint32_t> sizes{1460, 583, most, most, 305, 24, 12517, 633, 3, 93145, 5683, most, 3194, 27, 14992, most, 10,
                                 5652, 2173, 4, most, 18, 15, 286181, 105, 142572};
    vector<uint32_t> drawn = sizes;  // More ids are bags, in the five large fields.
    for (int f : {2, 3, 11, 15, 20}) {
      const int more = (o->ids - 26) / 5;
      static int added = 0;
      sizes.insert(sizes.begin() + f + 1 + added, more, 0), drawn.insert(drawn.begin() + f + 1 + added, more, most), added += more;
    }
    lay_out(sizes);
    for (uint32_t size : drawn) laws.emplace_back(size, 1.1);
  }
  float logit(double, uint64_t, uint32_t* out) override {
    Truth all{}, squares{};
    float z = -1.5;
    for (int f = 0; f < fields; f++) {
      const uint32_t rank = laws[f](draw());
      const Truth t = truth(out[f] = starts[f] + rank);
      z += (.2f + .4f * (rank >= 100)) * t[0], all += t, squares += t * t;
    }
    z = -1.5 + (z + 1.5) * std::sqrt(26.f / fields);
    for (int d = 1; d < 8; d++) z += (all[d] * all[d] - squares[d]) / 128 * 26 / fields;
    return z;
  }
};

// The head of one Zipf law over 30 billion keys: of 200 ids, 113 fall on the first million.
struct Longtail : Generator {
  Zipf law{1'000'000, .993};
  Longtail() { vector<uint32_t> sizes(113); sizes[0] = 1'000'000; lay_out(sizes); }
  float logit(double, uint64_t, uint32_t* out) override {
    Truth all{}, squares{};
    float z = 0;
    for (int f = 0; f < fields; f++) { const Truth t = truth(out[f] = law(draw())); z += t[0] * .1f, all += t, squares += t * t; }
    for (int d = 1; d < 8; d++) z += (all[d] * all[d] - squares[d]) / 600;
    return z - 1.5;
  }
};

// Two campaigns start in every step, and last about 250. Every 170 steps a new page takes a fifth of the traffic.
struct Ads : Generator {
  Zipf users{2'000'000, .8}, ads{16, 1.2}, pages{200'000, 1.05}, slots{6, 1.05};
  Ads() {
    const uint32_t campaigns = 2 * std::min(o->steps, 1 << 20) + 20'001;
    lay_out({2'000'000, campaigns, 16 * campaigns, 210'000, 300, 2000, 4, 6, 1000, 0, 0, 0, 0, 0, 0, 0});
  }
  float logit(double time, uint64_t place, uint32_t* out) override {
    const uint32_t user = users(visit(place, 5)), campaign = 20'000 + 2 * time + 500 * std::log(float(uniform()) + 1e-15f), burst = time / 170;
    const double fading = 1 - (time / 170 - burst);
    const uint32_t page = uniform() < .2 * fading * fading ? 200'000 + burst : pages(draw());
    auto interest = [&](int i) { uint32_t it = attribute(user, 10 + i, 1000); return it * it / 1000; };
    place_ids({user, campaign, campaign * 16 + ads(draw()), page, attribute(campaign, 1, 300), attribute(page, 2, 2000), attribute(user, 3, 4),
               slots(draw()), interest(0), interest(1), interest(2), interest(3), interest(4), interest(5), interest(6), interest(7)}, out);
    static constexpr float LINEAR[] = {.4, .4, .3, .4, .3, .3, .2, .3};
    Truth t[8], bag{};
    float z = -2;
    for (int f = 0; f < 8; f++) t[f] = truth(out[f]), bag += truth(out[8 + f]), z += LINEAR[f] * t[f][0];
    return z + .1f * bag[0] + .08f * pair(bag, t[4]) + .2f * pair(t[6], t[5]);
  }
};

// Attributes follow from the user and the item, so several rows correct the same error. Crossed fields are hashed.
struct Shop : Generator {
  Zipf users{3'000'000, .7}, items{300'000, 1.05}, sites{20'000, 1.05};
  Shop() { lay_out({3'000'000, 300'000, 20'000, 2, 8, 200, 30, 20'000, 1000, 30, 1'000'000, 200'000, 600'000, 1'000'000}); }
  float logit(double, uint64_t place, uint32_t* out) override {
    const uint64_t bits = visit(place, 8);
    const uint32_t user = users(bits), site = sites(mix(bits)), item = items(draw()), age = attribute(user, 1, 8), city = attribute(user, 2, 200);
    const uint32_t seller = attribute(item, 9, 20'000), brand = attribute(seller, 10, 1000), kind = attribute(brand, 11, 30);
    place_ids({user, item, site, attribute(user, 0, 2), age, city, attribute(user, 3, 30), seller, brand, kind,
               attribute(item * 8 + age, 12, 1'000'000), brand * 200 + city, site * 30 + kind, attribute(user * 30 + kind, 13, 1'000'000)}, out);
    static constexpr float LINEAR[] = {.5, .5, .4, .1, .1, .2, .1, .3, .3, .2, .15, .1, .1, .1};
    Truth t[14];
    float z = -1.6;
    for (int f = 0; f < 14; f++) t[f] = truth(out[f]), z += LINEAR[f] * t[f][0];
    return z + .2f * (pair(t[1], t[4]) + pair(t[8], t[5]) + pair(t[2], t[9]) + pair(t[0], t[9]) + pair(t[7], t[6]));
  }
};

// After benchmarks/traces/sessions.py, with nine classes of session in place of two log-normal laws.
struct Sessions : Generator {
  Zipf viewers{300'000, .6}, videos{50'000, 1.001}, devices{12, 1.001}, others{20'000, 1.1};
  double length[9], rate[9]; uint32_t first[9], sessions = 0;
  Sessions() {
    for (int c = 0; c < 9; c++) {
      length[c] = o->length * std::exp(.85 * (c % 3 - 1));
      rate[c] = o->share * o->hosts * o->batch / 9. / (o->views * std::exp(.64 + .98 * (c / 3 - 1)));
      first[c] = sessions, sessions += rate[c] * (o->steps + length[c] + 2) + 2;
    }
    vector<uint32_t> sizes{sessions + 1, 2 * sessions + 2, 300'000, 12, 50'000, 2000, 24, 6};
    for (int i = 0; i < o->extra; i++) sizes.push_back(20'000);
    lay_out(sizes);
  }
  float logit(double time, uint64_t place, uint32_t* out) override {
    const int c = draw() % 9, host = place >> 40;
    const double progress = uniform();
    uint32_t index = (time + (host < 128) * uniform() + (1 - progress) * length[c]) * rate[c];
    if (o->local && host < 128) index = std::min<uint32_t>(index / o->hosts * o->hosts + host, sessions - first[c] - 1);
    const bool known = uniform() < o->share;
    const uint32_t session = known ? first[c] + index : sessions;
    const uint64_t bits = known ? mix(session + (o->seed << 50)) : draw();
    const uint32_t video = videos(draw()), channel = attribute(video, 1, 2000), genre = attribute(channel, 2, 24), slot = draw() % 6;
    const uint32_t values[] = {session, 2 * session + slot / 3, viewers(bits), devices(mix(bits)), video, channel, genre, slot};
    Truth t[8];
    for (int f = 0; f < 8; f++) t[f] = truth(out[f] = starts[f] + values[f]);
    float z = -1.2 + .3 * t[2][0] + .5 * t[4][0] + .3 * t[5][0] + .125 * pair(t[3], t[6]) - .1 * slot;
    if (known) z += o->mood * t[0][0] + o->swing * t[0][5] * (2 * progress - 1) + .52 * o->taste * pair(t[0], t[6]);
    for (int f = 8; f < fields; f++) z += .5 / std::sqrt(o->extra) * truth(out[f] = starts[f] + others(draw()))[0];
    return z;
  }
};


struct Row { Vec w, old, sum; float squares, past, pace, held, own, step_own, peak; int moved=-9, log2, seen=-1, steps_used; uint16_t by[8]; uint8_t readers, in_step; int read_until; bool urgent_old, listed; Vec fresh; float mark; int shard; };
struct Judge { double a, b, c, d, v, n; double all; int until, wait, from = 128; float governor = 1; } judges[512];
vector<Row> rows; float lr, scale, governor = 1;
float batch_of(const Row& r, float past) { return std::min(past * o->share_of_past, judges[r.shard].governor * governor * scale * std::sqrt(past)); }
int due_in(uint32_t id, int t) { return -(t + (id * 2654435761u >> 20)) & ((1 << rows[id].log2) - 1); }
bool urgent(const Row& r) { const float mean = r.past / (now + 1); if (mean < o->late_from || mean > o->late_to || (o->surge && r.pace > o->surge * mean)) return true; return r.pace == 0 || r.pace >= o->urgent / std::sqrt(o->hosts) * batch_of(r, r.past); }
float forward(const Vec* const* x, Vec& all) { Vec sq{}; all = Vec{}; for (int f = 0; f < fields; f++) all += *x[f], sq += *x[f] * *x[f];
  Vec t = (all * all - sq) / 2; t[0] = all[0]; return total(t) - 1.5f; }
int main(int argc, char** argv) {
  for (int i = 2; i < argc; i++) if (char* e = strchr(argv[i], '=')) given[std::string(argv[i], e)] = atof(e + 1);
  o = new Options; if (!given.empty()) return 1;
  const std::string name = argv[1];
  Source* source = name == "@clicks" ? new Clicks : name == "@ads" ? new Ads : name == "@shop" ? new Shop : name == "@longtail" ? new Longtail : name == "@sessions" ? new Sessions : (Source*)new Trace(argv[1]);
  rows.resize(row_count); governor = o->start; int until = 0, wait = o->wait, since_try = 0, first_out = -1; lr = o->lr; scale = o->slack * std::sqrt(o->hosts) / std::max(lr * std::sqrt(float(DIM)), o->floor);
  for (uint32_t id = 0; id < row_count; id++) for (int d = 0; d < DIM; d++) rows[id].w[d] = .0346f * (unit(uint64_t(id) * DIM + d + (o->seed << 40)) - .5);
  for (uint32_t id = 0; id < row_count; id++) rows[id].shard = mix(id + 77) % o->shards;
  double EA = 0, EB = 0, EC = 0, cautious = 0, early = 0; int fired = 0; double watched = 0;
  vector<uint32_t> ids(o->batch * (fields + 1)), held, used; vector<const Vec*> x(fields);
  double online = 0, n_online = 0, distinct = 0, moved = 0, waits = 0, uses = 0, A = 0, B = 0, C = 0, D = 0, E = 0, peeks = 0, gain = 0, a = 0, b = 0, gov = 0;
  for (now = 0; now < steps; now++) {
    double missed = 0; const bool counted = now >= steps / 2;
    for (int host = 0; host < o->hosts; host++) {
      source->fill(now, host, ids.data());
      for (int i = 0; i < o->batch; i++) {
        const uint32_t* s = &ids[i * (fields + 1)];
        if (i + 1 < o->batch) for (int f = 0; f < fields; f++) warm(rows[s[fields + 1 + f]]);
        for (int f = 0; f < fields; f++) { Row& r = rows[s[f]]; x[f] = o->slack && o->late && r.moved == now - 1 && !r.urgent_old ? &r.old : &r.w; }
        Vec all; const float z = forward(x.data(), all), err = 1 / (1 + std::exp(-z)) - s[fields];
        if (counted) online += log_loss(z, s[fields]), n_online++;
        for (int f = 0; f < fields; f++) {
          Row& r = rows[s[f]]; Vec g = err * (all - *x[f]); g[0] = err; if (counted && i == 0) gain += lr * (square(all - *x[f]) - std::pow(all[0] - (*x[f])[0], 2.f) + 1) / std::sqrt(r.squares + square(g) / DIM + .1f); if (x[f] == &r.old) missed += total(g * (r.old - r.w));
          r.fresh += g, r.held++, r.by[host]++;
          if (r.seen != now) r.seen = now, r.in_step = 0, used.push_back(s[f]);
          if (!(r.in_step >> host & 1)) { r.in_step |= 1 << host, distinct += counted, peeks += counted && urgent(r);
            if (r.read_until < now || r.moved >= now - 1) r.readers &= r.in_step & ~(1 << host), r.read_until = now + due_in(s[f], now);
            if (!(r.readers >> host & 1)) r.readers |= 1 << host, moved += counted; }
        }
      }
    }
    for (uint32_t id : used) { Row& r = rows[id]; r.own += square(r.fresh), r.sum += r.fresh, r.fresh = Vec{}, r.steps_used++; if (!r.listed) r.listed = true, held.push_back(id); }
    used.clear(); size_t kept = 0; double sa = 0, sb = 0;
    for (uint32_t id : held) {
      Row& r = rows[id]; bool due = !due_in(id, now) || now == steps - 1;
      if (r.seen == now) { const float most = o->early * batch_of(r, r.past); for (int h = 0; h < 8; h++) due |= r.by[h] > most; }
      if (!due) { held[kept++] = id; continue; }
      const int since = r.pace ? now - r.moved : 1, span = std::min(1 << r.log2, since);
      const float n = r.held, past = r.past + n, late = n - n / span;
      const float rate = lr / (1 + o->damping * std::sqrt(float(DIM) / o->hosts) * late * lr / std::sqrt(past));
      const uint64_t bits = mix(id + (uint64_t(judges[r.shard].from) << 32)); float mark = 0;
      if ((bits >> 32) % o->one_row_in == 0 && now + o->lead >= judges[r.shard].from) {
        float p = 0; for (int d = 0; d < DIM; d++) p += bits >> d & 1 ? r.sum[d] : -r.sum[d];
        mark = p / std::sqrt(r.squares + .1f + p * p / DIM);
        if (mix(now) % o->one_round_in == 0 && now >= judges[r.shard].from) { Judge& j = judges[r.shard]; j.b += p * mark;
          const float was = j.governor; j.governor = 1;
          const int would = std::bit_width(unsigned(std::clamp((batch_of(r, r.past) - o->hosts) / std::max(r.pace, r.past / (now + 1)), 1.f, 64.f))) - 1, log2 = was && !o->nominal ? r.log2 : would;
          const bool is_late = r.pace && since <= 1 << log2 && (log2 || !urgent(r)); j.governor = was;
          if (is_late) j.a += p * r.mark, j.c += std::fabs(p * r.mark); }
      }
      r.mark = mark;
      r.old = r.w, r.urgent_old = urgent(r);
      r.squares += (o->own_squares ? r.own : square(r.sum)) / DIM;
      const float eta = rate / std::sqrt(r.squares + .1f);
      r.w -= eta * r.sum;
      // What held gradients agree on, beyond chance, and what the step promises.
      const float agreed = eta * (square(r.sum) - r.own) / 2, expect = r.past / (now + 1) * span;
      sa += agreed, sb += eta * square(r.sum);
      if (counted) { A += agreed, B += eta * square(r.sum), uses += n, waits += n * (span - 1) / 2; if (span > 1) C += (n - expect) * (n - expect) * late / n / past, D += late / std::sqrt(past) * n; }
      for (auto& it : r.by) moved += counted && it, it = 0;
      const float old_pace = r.pace;
      r.pace = n / since, r.past = past; r.peak = std::max(r.peak * o->hold, r.pace);
      const float batch = batch_of(r, past), want = (batch - o->minus * o->hosts) / std::max({r.pace, r.peak, past / (now + 1)});
      int earned = std::bit_width(unsigned(std::clamp(std::min(want, o->share_of_age * now), 1.f, float(o->longest)))) - 1;
      if (o->burst && n > expect + o->burst * std::sqrt(expect + 1)) earned = 0;
      if (past / (now + 1) < o->held_from || past / (now + 1) > o->held_to || past < o->from_past || past > o->to_past || !o->slack) earned = 0;
      r.log2 = std::min(earned, r.log2 + 1), r.moved = now, r.held = r.own = 0, r.sum = Vec{}, r.listed = false, r.steps_used = 0;
    }
    held.resize(kept); sa += missed, A += counted * missed;
    a += (sa - a) / o->memory, b += (sb - b) / o->memory;
    if (o->guard) governor = std::clamp<float>(governor * (a > o->guard * b ? .99 : 1.01), .01, 1);
    if (o->latch && governor == 1 && ++since_try >= o->grace && a > o->latch * b) { governor = 0, until = now + wait, wait *= 2; if (first_out < 0) first_out = now; }
    if (o->latch && governor == 0 && now >= until) governor = 1, a = b = since_try = 0;
    gov += counted * governor;
    for (int s = 0; s < o->shards; s++) { Judge& j = judges[s];
      if (counted) EA += j.a, EB += j.b, EC += j.c;
      (counted ? cautious : early) += j.governor == 0;
      if (o->strict) j.governor = 0;
      if (o->echo && j.b) { const double x = j.a - (j.governor ? o->echo : o->back) * j.b; j.d += x, j.v += x * x, j.all += j.b, j.n++, watched++;
        const double odds = o->gap ? o->gap * j.all * j.d / (j.v - j.d * j.d / j.n) : j.d / std::sqrt(j.v);
        if (j.n >= 16 && std::fabs(odds) > o->sure) {
          if (odds > 0 && j.governor) { fired++; if (first_out < 0) first_out = now; }
          j.governor = odds < 0, j.from = now + std::clamp(now / 2, 128, 1024);
          j.d = j.v = j.all = j.n = 0; } }
      j.a = j.b = j.c = 0; }
  }
  double loss = 0;
  for (uint32_t i = 0; i < held_out; i++) { source->fill_held_out(i, ids.data()); for (int f = 0; f < fields; f++) x[f] = &rows[ids[f]].w; Vec all; loss += log_loss(forward(x.data(), all), ids[fields]); }
  printf("echo=%.4f same=%.2f cautious=%.2f,%.2f watched=%.2f fired=%d ", EA / EB, EA / EC, early / o->shards / (steps / 2), cautious / o->shards / (steps - steps / 2), watched / steps / o->shards, fired);
  printf("loss=%.7f online=%.7f saving=%.3f wait=%.2f agreed=%.4f bursts=%.5f governor=%.2f peeked=%.3f out=%d gain=%.3f\n", loss / held_out, online / n_online, 2 * distinct / moved, waits / uses, A / B, C / uses, gov / (steps - steps / 2), peeks / distinct, first_out, gain / (steps - steps / 2) / o->hosts);
}
