/* check FOLDER: holds the records of a run against docs/promises.md. It prints each rule's count of trials and breaches.
 * check FOLDER NODE FROM TO [TOPIC...]: prints part of one record, with runs of messages folded.
 * FOLDER/world has the lines "began T", "log ID SOURCE RUN", "life ID SOURCE MEMBER LIFE KILLED", "desk ID KIND IS_LAST" and "fault ID KIND FROM TO". */
#include "rec.h"
#include <algorithm>
#include <cstdarg>
#include <cstdio>
#include <cstring>
#include <fcntl.h>
#include <fstream>
#include <map>
#include <set>
#include <string>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unordered_map>
#include <vector>
using namespace std;
typedef long long T;
const T NEVER = 1ll << 62, WINDOW = 10 * SEC;
enum { EXPIRED = 1, GONE = 2, OVERTAKEN = 5, NO_MEMBER = 9, TOO_OLD = 11, UNSUBSCRIBED = 13, OVERDUE = 14 };

struct Fault { T from, to; string kind; };
typedef vector<Fault> Faults;
struct Node { string id; Rec *r, *end; Faults faults; T began = NEVER, opened = NEVER; };
struct Life : Node {
    int source, member, number; u64 epoch = 0, run = 0; Rec *receipt = 0; int could_confirm = 0, should_confirm = 0; T finished = NEVER, killed, closed = NEVER, complete = NEVER; bool has_twin = false;
    map<uint32_t, T> retired, declared; map<uint32_t, pair<u64, u64>> loaded;
    T ended() { return min(killed, closed); }
};
struct Desk : Node { string kind; int is_last; };
struct Copy { Life *life; T began, returned; };
struct Msg { vector<Copy> copies; T due = NEVER; uint32_t topic; u64 n, number = 0; }; /* In a feed, `number` is the position, and n is 0 for a retirement. */
struct Stream { u64 base = 0; vector<Msg> m; Msg *at(u64 seq) { return seq >= base && seq < base + m.size() && m[seq - base].copies.size() ? &m[seq - base] : 0; }
    /* A feed's stream has one place for each event of its topic. This is the place of the first event at or above a number. */
    u64 place(u64 number) { return base + (partition_point(m.begin(), m.end(), [&](Msg &it) { return it.number < number; }) - m.begin()); }
    u64 place_up_to(u64 number) { return number == ~0ul ? base + m.size() - 1 : place(number + 1) - 1; }
};
struct Source { bool is_feed; int source; vector<Life *> lives; map<uint32_t, Stream> streams; map<uint32_t, u64> state_ends; }; /* a plain publisher's epoch, or a feed */
T origin; string folder, who; vector<Life *> lives; vector<Desk *> desks; map<u64, Life *> by_epoch; map<u64, Source> sources; set<int> feeds;
u64 key_of_run(int source, u64 run) { return run << 8 | source; }

struct Tally { u64 tried = 0, broken = 0; map<string, pair<u64, string>> examples; };
map<string, Tally> rules;
double sec(T t) { return t >= NEVER ? -1 : (t - origin) / 1e9; }
void breach(Tally &tally, const char *format, ...) {
    auto &example = tally.examples[who]; char text[400]; va_list list;
    tally.broken++;
    if (example.first++) return;
    va_start(list, format), vsnprintf(text, sizeof text, format, list), va_end(list), example.second = text;
}
#define RULE(name, feed, holds, ...) do { static Tally *t_[2] = {&rules[name], &rules[name "/feed"]}; t_[feed]->tried++; if (!(holds)) breach(*t_[feed], __VA_ARGS__); } while (0)
#define TOPIC(x) (int)((x) >> 16), (int)((x) & 0xffff)

void load(Node &n) {
    struct stat st; int fd = open((folder + "/" + n.id + ".rec").c_str(), O_RDONLY);
    n.r = n.end = fd < 0 || fstat(fd, &st) || !st.st_size ? 0 : (Rec *)mmap(0, st.st_size, PROT_READ, MAP_SHARED, fd, 0);
    while (n.end && (char *)(n.end + 1) <= (char *)n.r + st.st_size && n.end->kind) n.end++;
    if (n.end > n.r && n.r->kind == OPEN) n.opened = n.r->t, n.began = n.r->a;
}
bool touched(const Faults &faults, T from, T to) { for (auto &f : faults) if (f.from <= to && from <= f.to) return true; return false; }
bool touched_by(const Faults &faults, T from, T to, set<string> kinds) { for (auto &f : faults) if (f.from <= to && from <= f.to && kinds.count(f.kind)) return true; return false; }
bool unheard(const Faults &faults, set<string> kinds, T t) { for (auto &f : faults) if (f.from < t - 400 * MS && t < f.to - 100 * MS && kinds.count(f.kind)) return true; return false; }
T longest_calm(const Faults &a, const Faults &b, T from, T to) {
    vector<pair<T, T>> all; T best = 0;
    for (auto *list : {&a, &b}) for (auto &f : *list) if (f.from < to && f.to > from) all.push_back({f.from, f.to});
    sort(all.begin(), all.end());
    for (auto [f, t] : all) best = max(best, f - from), from = max(from, t);
    return max(best, to - from);
}
bool was_refused(int source) { for (Life *l : lives) for (auto &f : l->faults) if (l->source == source && !f.kind.rfind("refuse", 0)) return true; return false; }
/* Desks read their list each second. */
bool is_refused(Life *l, T from, T to) { for (auto &f : l->faults) if (f.kind == "refuse" && f.from + 1500 * MS < from && to < f.to) return true; return false; }
uint32_t stream_of(Source &s, uint32_t topic) { return !s.is_feed && shares_stream(topic) && s.streams.count(topic >> 16 << 16 | SHARED_STREAM) ? topic >> 16 << 16 | SHARED_STREAM : topic; }
Source *source_of(Rec *r) { auto it = sources.find(!feeds.count(r->who >> 2) ? r->epoch : key_of_run(r->who >> 2, by_epoch.count(r->epoch) ? by_epoch[r->epoch]->run : r->epoch)); return it == sources.end() ? 0 : &it->second; }

void read_log(string id, int source, u64 run) {
    Node log{id}; Source &s = sources[key_of_run(source, run)];
    load(log), feeds.insert(source), s.is_feed = true, s.source = source;
    for (Rec *r = log.r; r < log.end; r++) {
        if (r->kind == DECLARE && !s.streams.count(r->topic)) s.streams[r->topic].base = keeps_state(r->topic) ? r->a + 1 : 1;
        if (r->kind == RETIRE && keeps_state(r->topic)) s.state_ends[r->topic] = r->c;
        if (r->kind == PUBLISH || (r->kind == RETIRE && !keeps_state(r->topic))) s.streams[r->topic].m.push_back({{}, (T)r->epoch, r->topic, r->a, r->c});
    }
}

void read_life(Life *l) {
    who = l->id, load(*l);
    if (l->opened == NEVER) return;
    by_epoch[l->epoch = l->r->epoch] = l, lives.push_back(l);
    Source &s = sources[l->member ? key_of_run(l->source, l->run = l->r->b) : l->epoch];
    s.is_feed = l->member, s.source = l->source, s.lives.push_back(l);
    for (Rec *r = l->r; r < l->end; r++) {
        if (r->kind == DECLARE) l->declared[r->topic] = r->t;
        if (r->kind == DECLARE && !l->member && (r->topic & 0xffff) == 8) s.streams[l->source << 16 | SHARED_STREAM];
        if (r->kind == RETIRE) l->retired[r->topic] = r->t;
        if (r->kind == LOAD) l->loaded[r->topic] = {r->a, r->c};
        if (r->kind == COMPLETE) l->complete = r->t;
        if (r->kind == CLOSING) l->closed = r->t;
        if (r->kind == FAILED || r->kind == DONE) RULE("call-failed", 0, !r->a || (r->kind == DONE && touched(l->faults, l->closed - WINDOW, r->t)), "%.3f status %lu", sec(r->t), r->a);
        if (r->kind == DONE && !r->a) l->receipt = r;
        if (r->kind == FINISH) l->finished = r->t;
        if (r->kind != PUBLISH && !(r->kind == RETIRE && l->member && !keeps_state(r->topic))) continue;
        if (r->b) RULE("publish-waited-or-failed", 0, !r->flag && (r->b - r->t < 250 * MS || touched(l->faults, r->t, r->b)), "%.3f for %.0f ms, status %d", sec(r->t), (r->b - r->t) / 1e6, r->flag);
        Stream &st = s.streams[stream_of(s, r->topic)];
        u64 seq = l->member ? st.place(r->c) : keeps_state(r->topic) ? r->a : r->b ? r->c : max<u64>(1, st.base + st.m.size());
        if (st.m.empty()) st.base = seq;
        if (seq < st.base) st.m.insert(st.m.begin(), st.base - seq, Msg()), st.base = seq;
        if (seq >= st.base + st.m.size()) st.m.resize(seq - st.base + 1);
        Msg &m = st.m[seq - st.base];
        if (l->member) RULE("members-follow-the-log", 1, m.number == r->c && m.n == r->a, "%.3f %d.%d #%lu", sec(r->t), TOPIC(r->topic), r->c);
        m.copies.push_back({l, (T)r->t, r->b ? (T)r->b : NEVER}), m.due = min<T>(m.due, r->epoch), m.topic = r->topic, m.n = r->a;
    }
}

struct Sub { uint32_t pattern; T called, began, rewind, max_age, dropping = NEVER, dropped = NEVER; };
struct Spells { vector<T> edges; void set(T t, bool on) { if (edges.size() % 2 != on) edges.push_back(t); } bool at(T t) { return (upper_bound(edges.begin(), edges.end(), t) - edges.begin()) % 2; } };
struct Seen { vector<T> at; vector<char> fate; u64 front = 0, got = 0, epoch = 0, open = 0; T open_at = 0, got_at = 0; u64 number = 0, number_got = 0; T first_got_at = NEVER; vector<pair<u64, T>> opens, drops, overdue; }; /* fate: 0, -1 if delivered, or a cause */
struct Told { T announced = NEVER, over = NEVER, closed = NEVER, star = 0; u64 star_from = 0; vector<pair<T, T>> stars; vector<Rec *> ranges; vector<T> star_drops, star_overdue; Spells silent; bool has_lost = false; }; /* each notice for ">", and until when it stood */

void subscriber(Desk &d) {
    vector<Sub> subs; map<u64, int> slots; vector<pair<T, T>> ticks; T blackout = 0; vector<T> latencies;
    for (Rec *r = d.r; r < d.end; r++) {
        if (r->kind == SUB) slots[r->epoch] = subs.size(), subs.push_back({r->topic, (T)r->a, (T)r->t, (T)r->b, (T)r->c});
        if (r->kind == UNSUB) subs[slots[r->epoch]].dropping = r->a, subs[slots[r->epoch]].dropped = r->t;
        if (r->kind == TICK) ticks.push_back({r->a, r->t});
    }
    if (ticks.empty()) return;
    T end = ticks.back().first;
    unordered_map<uint32_t, vector<Sub>> cache;
    auto wanting = [&](uint32_t topic) -> vector<Sub> & {
        auto [it, is_new] = cache.try_emplace(topic);
        if (is_new && !keeps_state(topic)) for (auto &s : subs)
            if ((s.pattern >> 16 == ANY_SOURCE || s.pattern >> 16 == topic >> 16) && ((s.pattern & 0xffff) == ANY_NUMBER || (s.pattern & 0xffff) == (topic & 0xffff))) it->second.push_back(s);
        return it->second;
    };
    auto held = [&](uint32_t topic, T from, T to) { for (auto &s : wanting(topic)) if (s.began < from && to < s.dropping) return true; return false; };
    auto subscribed_in = [&](T from, T to) { for (auto &s : subs) if (from <= s.began + 20 * MS && s.called <= to) return true; return false; };
    unordered_map<uint32_t, Spells> behind; Spells deaf; map<u64, Told> told; map<int, u64> newest; map<pair<Source *, uint32_t>, T> retired;
    map<pair<Source *, uint32_t>, Seen> seen;
    map<pair<Source *, uint32_t>, Spells> known; /* From a topic's first message until it retires. Behind on ">" stands only for the others. */
    auto is_warned = [&](Source *s, uint32_t topic, T t) { return behind[topic].at(t) || (behind[STAR].at(t) && !known[{s, topic}].at(t)); };
    auto seen_of = [&](Source *s, uint32_t stream) -> Seen & {
        Seen &it = seen[{s, stream}];
        if (it.at.empty()) it.at.resize(s->streams[stream].m.size() + 1, NEVER), it.fate.resize(it.at.size());
        return it;
    };
    for (Rec *r = d.r; r < d.end; r++) {
        T t = r->t;
        if (r->kind == FAILED) RULE("call-failed", 0, 0, "%.3f", sec(t));
        if (r->kind == BEHIND || r->kind == CURRENT) behind[r->topic].set(t, r->kind == BEHIND);
        if (r->kind == CURRENT && r->topic != STAR && (r->topic & 0xffff) < FIRST_TRAIN) { /* Some publisher of it must have been heard lately, unless all have closed. */
            bool is_heard = false, has_life = false;
            for (Life *l : lives) if (l->source == r->topic >> 16 && l->began < t) {
                has_life |= l->ended() > t && told[l->epoch].announced < t;
                is_heard |= l->killed > t - 400 * MS && l->closed > t - WINDOW - 2 * SEC && !unheard(l->faults, {"pause", "cut", "mute", "flap", "down"}, t) && !unheard(d.faults, {"cut", "deaf", "flap", "down"}, t);
            }
            if (has_life) RULE("current-while-unheard", feeds.count(r->topic >> 16), is_heard, "%.3f %d.%d", sec(t), TOPIC(r->topic));
        }
        if (r->kind == DEAF || r->kind == HEARING) deaf.set(t, r->kind == DEAF);
        if (r->kind == BLACKOUT) blackout = t;
        if ((r->kind == CONFLICT && !by_epoch[r->epoch]->has_twin) || r->kind == DISAGREEMENT || r->kind == OTHER_FORMAT || (r->kind == REFUSED && !was_refused(r->who >> 2)) || r->kind == OVER_BUDGET) RULE("false-alarm", 0, 0, "%.3f kind %d of p%d", sec(t), r->kind, r->who >> 2);
        if (r->kind > CLOSED && r->kind != RETIRED) continue;
        if (r->who == 255 && by_epoch.count(r->epoch) && r->flag != UNSUBSCRIBED && r->flag != OVERDUE) { told[r->epoch].stars.push_back({t, NEVER}); continue; }
        if (r->who == 255 && by_epoch.count(r->epoch)) { (r->flag == OVERDUE ? told[r->epoch].star_overdue : told[r->epoch].star_drops).push_back(t); continue; }
        Source *s = source_of(r);
        if (!s) { if (r->kind != LOSS) RULE("phantom", 0, 0, "%.3f kind %d", sec(t), r->kind); continue; }
        bool feed = s->is_feed; Life *l = by_epoch.count(r->epoch) ? by_epoch[r->epoch] : 0;
        u64 key = l ? r->epoch : key_of_run(s->source, r->epoch); Told &epoch = told[key];
        if (r->kind == SILENT || r->kind == BACK) epoch.silent.set(t, r->kind == SILENT);
        if (r->kind == CLOSED && !l) RULE("closed-false", 1, any_of(s->lives.begin(), s->lives.end(), [&](Life *o) { return o->finished < t; }) || sources.count(key + 256), "%.3f p%d", sec(t), s->source);
        if (r->kind != LOSS && r->kind != SILENT) { epoch.star = 0; for (auto it = epoch.stars.rbegin(); it != epoch.stars.rend() && it->second == NEVER; it++) it->second = t; }
        if (l && (!feed || r->who & 3)) RULE("dead-life-told", feed, min(l->killed, l->closed + WINDOW + SEC) + SEC > d.began || r->kind == LOSS, "%.3f kind %d of %s", sec(t), r->kind, l->id.c_str());
        if (r->kind == SILENT && l) RULE("silent-false", feed, l->ended() < t || touched(l->faults, t - 3 * SEC, t) || touched(d.faults, t - 3 * SEC, t), "%.3f %s", sec(t), l->id.c_str());
        if (r->kind == CLOSED) { if (l && (!feed || r->who & 3)) RULE("closed-false", feed, l->closed < t, "%.3f %s", sec(t), l->id.c_str()); epoch.closed = t, epoch.over = min(epoch.over, t); }
        if (r->kind == NEW_EPOCH) {
            u64 before = newest[r->who]; Life *old = by_epoch.count(before) ? by_epoch[before] : 0;
            RULE("epoch-order", feed, epoch.announced == NEVER && (l || key > before) && (!old || !l || old->opened < l->opened || l->has_twin || (feed && !(r->who & 3))), "%.3f p%d/%d", sec(t), r->who >> 2, r->who & 3);
            if (old && !feed && !old->has_twin && told[before].closed == NEVER) for (auto &[code, stream] : sources[before].streams) {
                auto it = seen.find({&sources[before], code});
                if (it != seen.end() && it->second.got && !old->retired.count(code) && held(code, it->second.got_at, t))
                    RULE("no-open-notice", 0, it->second.open, "%.3f %d.%d of %s after #%lu", sec(t), TOPIC(code), old->id.c_str(), it->second.got);
            }
            if (before && !(old && old->has_twin)) told[before].over = min(told[before].over, t);
            epoch.announced = t, newest[r->who] = key;
        }
        if (r->kind == RETIRED) {
            bool is_true = false;
            for (Life *o : s->lives) is_true |= feed || (o->retired.count(r->topic) && o->retired[r->topic] < t); /* A feed's is judged as a message. */
            RULE("retired-false", feed, is_true, "%.3f %d.%d", sec(t), TOPIC(r->topic));
            if (!feed) RULE("retired-twice", feed, !retired.count({s, r->topic}) || subscribed_in(retired[{s, r->topic}], t), "%.3f %d.%d", sec(t), TOPIC(r->topic));
            retired[{s, r->topic}] = t, known[{s, r->topic}].set(t, false);
        }
        if (r->kind == LOSS && r->flag == OVERDUE) {
            bool has_cause = touched(d.faults, t - 22 * SEC, t), is_served = false;
            for (Life *o : s->lives) is_served |= o->opened < t - 12 * SEC && o->ended() > t && !touched(o->faults, t - 22 * SEC, t);
            RULE("overdue-false", feed, has_cause || !is_served, "%.3f %d.%d", sec(t), TOPIC(r->topic));
            if (r->topic == STAR) epoch.star_overdue.push_back(t);
            else seen_of(s, r->topic).overdue.push_back({feed ? s->streams[r->topic].place(r->a) : r->a, t});
            continue;
        }
        if (r->kind == LOSS && r->flag == UNSUBSCRIBED) {
            bool has_dropped = false;
            for (auto &u : r->topic == STAR || (r->topic & 0xffff) == SHARED_STREAM ? subs : wanting(r->topic)) has_dropped |= u.dropping < t;
            RULE("unsubscribed-false", feed, has_dropped, "%.3f %d.%d", sec(t), TOPIC(r->topic));
            if (r->topic == STAR) epoch.star_drops.push_back(t);
            else seen_of(s, r->topic).drops.push_back({feed ? s->streams[r->topic].place(r->a) : r->a, t});
            continue;
        }
        if (r->kind == LOSS && r->b == ~0ul && feed && !l && r->flag != OVERTAKEN) {
            bool is_served = false;
            for (Life *o : s->lives) is_served |= o->opened < t - 12 * SEC && o->ended() > t && !touched(o->faults, t - 12 * SEC, t);
            RULE("open-notice-false", 1, !is_served || touched(d.faults, t - 12 * SEC, t), "%.3f %d.%d cause %d", sec(t), TOPIC(r->topic), r->flag);
        }
        if (r->kind == LOSS && r->b == ~0ul && l && !feed) {
            RULE("open-notice-false", 0, l->ended() < t || touched(l->faults, t - 12 * SEC, t) || touched(d.faults, t - 12 * SEC, t), "%.3f %d.%d of %s", sec(t), TOPIC(r->topic), l->id.c_str());
            if (l->ended() > t && epoch.announced < t && !l->has_twin && r->flag == GONE) RULE("open-notice-early", 0, longest_calm(l->faults, d.faults, t - 9500 * MS, t - 1500 * MS) < 300 * MS, "%.3f %d.%d of %s", sec(t), TOPIC(r->topic), l->id.c_str());
            if (l->closed < t && l->killed > t) RULE("open-after-close", 0, longest_calm(l->faults, d.faults, max(l->closed, epoch.announced), min(t, l->closed + WINDOW)) < 500 * MS, "%.3f %d.%d of %s", sec(t), TOPIC(r->topic), l->id.c_str());
        }
        if (r->kind == LOSS && r->topic == STAR && !l && r->b != ~0ul) epoch.ranges.push_back(r), epoch.star = 0; /* The feed has gone on from its open notice. */
        else if (r->kind == LOSS && r->topic == STAR) {
            if (!l) epoch.ranges.push_back(r);
            RULE("star-again", feed, !epoch.star || subscribed_in(epoch.star - WINDOW, t) || (l && epoch.announced == NEVER && longest_calm(l->faults, d.faults, epoch.star, min(t, l->killed)) > 0), "%.3f %s, as at %.3f", sec(t), l ? l->id.c_str() : "feed", sec(epoch.star));
            epoch.star = t, epoch.stars.push_back({t, NEVER});
        } else if (r->kind == LOSS) {
            Stream &stream = s->streams[r->topic]; Seen &it = seen_of(s, r->topic);
            u64 first = r->a, last = r->b;
            if (feed) {
                if (r->flag != OVERTAKEN) RULE("notice-order", 1, first <= last && first > it.number, "%.3f %d.%d #%lu-%ld cause %d after #%lu", sec(t), TOPIC(r->topic), first, last, r->flag, it.number);
                if (r->flag != OVERTAKEN && last != ~0ul) it.number = max(it.number, last), it.open = 0;
                first = stream.place(first), last = last == ~0ul ? last : stream.place_up_to(last);
                if (first > last) continue;
                if (Msg *m = r->flag == OVERTAKEN || last == ~0ul ? 0 : stream.at(last); m && !m->n) known[{s, r->topic}].set(t, false); /* It names the retirement. */
            } else if (r->flag != OVERTAKEN && last != ~0ul) epoch.has_lost = true;
            if (last == ~0ul) {
                RULE("open-again", feed, it.open != first || subscribed_in(it.open_at - WINDOW, t) || (r->flag == EXPIRED && epoch.silent.at(it.open_at) && !epoch.silent.at(t)), "%.3f %d.%d from #%lu, as at %.3f", sec(t), TOPIC(r->topic), r->a, sec(it.open_at));
                RULE("open-notice-reaches-back", feed, first > it.got || !it.front, "%.3f %d.%d from #%lu after #%lu", sec(t), TOPIC(r->topic), first, it.got);
                it.open = first, it.open_at = t, it.opens.push_back({first, t});
                continue;
            }
            RULE("phantom", feed, first <= last && (feed || stream.at(last)), "%.3f %d.%d #%lu-%lu", sec(t), TOPIC(r->topic), first, last);
            if (r->flag != OVERTAKEN && r->c == NONE) {
                RULE("notice-order", feed, first > it.front, "%.3f %d.%d #%lu-%lu cause %d after #%lu", sec(t), TOPIC(r->topic), first, last, r->flag, it.front);
                it.front = max(it.front, last), it.open = 0;
            }
            if (r->flag == OVERTAKEN && !feed) RULE("overtaken-by-nothing", 0, last < max(it.front, it.open), "%.3f %d.%d #%lu-%lu at #%lu", sec(t), TOPIC(r->topic), first, last, it.front);
            bool names_delivered = false, is_first = true;
            for (u64 q = max(first, stream.base); q <= last && q < stream.base + stream.m.size(); q++) {
                Msg *m = stream.at(q);
                if (!m || (r->c != NONE && r->c != m->topic)) continue;
                if (it.fate[q - stream.base] < 0) { names_delivered = true; continue; }
                if (!it.fate[q - stream.base]) it.fate[q - stream.base] = r->flag ?: 99, it.at[q - stream.base] = t;
                if (r->flag == EXPIRED && !feed) RULE("expired-early", 0, t >= m->copies[0].began + WINDOW - 5 * MS, "%.3f %d.%d #%lu of %.3f", sec(t), TOPIC(r->topic), q, sec(m->copies[0].began));
                if (is_first && m->topic == r->topic) {
                    bool fits = false;
                    for (auto &u : wanting(m->topic)) for (auto &c : m->copies) fits |= u.called < t && (c.returned + u.rewind + 250 * MS > u.called || (r->flag != OVERTAKEN && longest_calm(c.life->faults, d.faults, u.began, min(c.life->killed, u.began + WINDOW)) < 500 * MS));
                    RULE("notice-too-wide", feed, fits, "%.3f %d.%d #%lu-%lu cause %d, from %.3f", sec(t), TOPIC(r->topic), first, last, r->flag, sec(m->copies[0].began));
                }
                is_first = false;
            }
            RULE("notice-names-delivered", feed, !names_delivered, "%.3f %d.%d #%lu-%lu cause %d", sec(t), TOPIC(r->topic), first, last, r->flag);
        }
        if (r->kind != MESSAGE && !(feed && r->kind == RETIRED)) continue;
        u64 seq = r->a & ((1 << 27) - 1), n = r->a >> 27 & ((1 << 27) - 1), life = r->a >> 54; uint32_t code = stream_of(*s, r->topic);
        Stream &stream = s->streams[code]; u64 number = seq;
        if (feed) seq = stream.place(number);
        Msg *m = stream.at(seq); Seen &it = seen_of(s, code);
#define HERE "%.3f %d.%d #%lu "
#define AT sec(t), TOPIC(r->topic), number
        RULE("content", feed, m && !r->flag && m->n == n && (!feed || m->number == number) && m->topic == r->topic && life == (feed ? 0 : l->number), HERE, AT);
        if (!m) continue;
        RULE("order", feed, seq > it.front && number > it.number, HERE "after #%lu", AT, feed ? it.number : it.front);
        it.number = number, it.first_got_at = min(it.first_got_at, t);
        RULE("epoch-mixed", feed, (newest[r->who] == key || (l && l->has_twin && epoch.announced < t)) && epoch.over > t, HERE, AT);
        RULE("named-and-delivered", feed, it.fate[seq - stream.base] <= 0, HERE "named at %.3f", AT, sec(it.at[seq - stream.base]));
        if (!feed && (r->topic & 0xffff) >= FIRST_TRAIN) RULE("after-retired", feed, !retired.count({s, r->topic}) || subscribed_in(retired[{s, r->topic}], t), HERE, AT);
        if (feed && it.got && held(r->topic, stream.at(it.got)->due, t)) {
            u64 next = it.front + 1; /* A name that was forgotten counts as one that has not been seen. */
            while (next < seq && !stream.at(it.got)->n && any_of(epoch.ranges.begin(), epoch.ranges.end(), [&](Rec *x) { return x->a <= stream.m[next - stream.base].number && stream.m[next - stream.base].number <= x->b; })) next++;
            RULE("numbers-skip", 1, seq <= next, HERE "skips #%lu", AT, stream.m[next - stream.base].number);
        }
        it.front = it.got = seq, it.got_at = t, it.open = 0, it.fate[seq - stream.base] = -1, it.at[seq - stream.base] = t;
        if (r->kind == RETIRED) continue;
        RULE("delivered-after-unsubscribe", feed, any_of(wanting(r->topic).begin(), wanting(r->topic).end(), [&](Sub &u) { return u.called < t && t < u.dropped; }), HERE, AT);
        T first = NEVER, last = 0, max_age = 0; bool not_early = false, fits = false, is_owed = false;
        for (auto &c : m->copies) if (c.began <= t) first = min(first, c.began), last = max(last, min(c.returned, t));
        for (auto &u : wanting(r->topic)) if (u.called < t) {
            bool in_time = last + u.rewind + 250 * MS >= u.called;
            not_early |= in_time, fits |= in_time && first <= u.dropped + 5 * MS, is_owed |= u.began < m->due && t < u.dropping, max_age = u.max_age;
        }
        if (feed && d.faults.empty()) RULE("refused-delivered", 1, any_of(m->copies.begin(), m->copies.end(), [&](Copy &c) { return c.began <= t && !is_refused(c.life, c.began, t); }), HERE, AT);
        RULE("unasked-early", feed, not_early, HERE "of %.3f", AT, sec(first));
        RULE("unasked-after-drop", feed, fits || !not_early, HERE "of %.3f", AT, sec(first));
        RULE("age-young", feed, (T)r->b <= last + MS / 100, HERE "by %.2f ms", AT, (r->b - last) / 1e6);
        T age = r->c - last;
        if (max_age) RULE("over-max-age", feed, age <= max_age, HERE "aged %.0f ms", AT, age / 1e6);
        if (age > 275 * MS && is_owed) RULE("old-without-behind", feed, is_warned(s, r->topic, t), HERE "aged %.0f ms", AT, age / 1e6);
        known[{s, r->topic}].set(t, true);
        if (d.faults.empty() && is_owed && first > d.opened + 2 * SEC) {
            T prompt = NEVER; /* when a publisher that has been well for 15 s had published it */
            for (auto &c : m->copies) if (c.began > c.life->opened + 2 * SEC && c.life->ended() > c.began + SEC && !touched(c.life->faults, c.began - 15 * SEC, t)) prompt = min(prompt, c.returned);
            for (auto &u : wanting(r->topic)) if (u.called < t && first < u.began + 2 * SEC) prompt = NEVER;
            if (prompt < NEVER) { latencies.push_back(t - prompt); RULE("late-with-no-fault", feed, t - prompt < 250 * MS, HERE "took %.0f ms", AT, (t - prompt) / 1e6); }
        }
    }
    /* Every message that was owed. */
    for (auto &[key, source] : sources) for (auto &[code, stream] : source.streams) {
        if (keeps_state(code) || (wanting(code).empty() && (code & 0xffff) != SHARED_STREAM)) continue;
        Seen &it = seen_of(&source, code); bool feed = source.is_feed; Told &epoch = told[key];
        auto stars = feed ? vector<pair<T, T>>() : epoch.stars; auto star_drops = epoch.star_drops;
        for (Life *l : source.lives) if (feed) stars.insert(stars.end(), told[l->epoch].stars.begin(), told[l->epoch].stars.end()), star_drops.insert(star_drops.end(), told[l->epoch].star_drops.begin(), told[l->epoch].star_drops.end());
        u64 highest = 0, last_got = 0; T last_got_at = 0; map<uint32_t, T> judged_until;
        T within_at = 0, was_within_at = 0; /* When the stream was last within the window, and before this message. Earlier open notices have lapsed. */
        for (u64 i = 0; i < stream.m.size(); i++) if (it.fate[i] && it.fate[i] != OVERTAKEN) highest = stream.base + i;
        for (u64 i = 0; i < stream.m.size(); i++) {
            Msg &m = stream.m[i]; u64 seq = stream.base + i; T first = NEVER, returned = NEVER, live_until = 0, max_age = 0, owed_since = NEVER, rewound_until = 0; bool rewound = false;
            for (auto &c : m.copies) first = min(first, c.began), returned = min(returned, c.returned);
            if (it.fate[i] < 0) last_got = seq, last_got_at = it.at[i];
            was_within_at = within_at;
            if (it.fate[i] < 0 && it.at[i] - first < WINDOW - 250 * MS) within_at = it.at[i];
            if (returned == NEVER) continue;
            for (auto &u : wanting(m.topic)) if (returned + 250 * MS < u.dropping) {
                if (u.began < (feed ? m.due : first)) live_until = max(live_until, u.dropping), max_age = u.max_age, owed_since = min(owed_since, u.called);
                else if (u.began - u.rewind + 5 * MS < (feed ? m.due : first)) for (auto &c : m.copies)
                    if (c.life->ended() > u.began + SEC && u.began + 2 * SEC < min(end, u.dropping))
                        rewound = true, rewound_until = max(rewound_until, u.dropping);
            }
            if (!live_until && !rewound) continue;
            T at = it.at[i], open_at = NEVER, star_at = NEVER; char fate = it.fate[i];
#undef AT
#define AT sec(first), TOPIC(m.topic), feed ? m.number : seq
            if (fate >= 0 || at - returned > 300 * MS) {
                for (auto [from, when] : it.opens) if (from <= seq && (when > m.due || (when >= was_within_at && (!feed || seq > highest)))) open_at = min(open_at, when);
                for (auto [when, until] : stars) if (when > m.due || (until > m.due && when > owed_since)) star_at = min(star_at, when);
                if (seq > highest) open_at = min(open_at, star_at);
                for (Rec *x : epoch.ranges) if (x->a <= m.number && m.number <= x->b) {
                    star_at = min<T>(star_at, x->t);
                    bool is_unseen = !last_got || !stream.at(last_got)->n || !held(m.topic, last_got_at, x->t);
                    if (is_unseen && x->b != ~0ul && !fate) fate = x->flag, at = x->t;
                    if (is_unseen && x->b == ~0ul) open_at = min<T>(open_at, x->t);
                }
            }
            if ((!fate || fate == OVERTAKEN) && (live_until ? live_until : rewound_until) < NEVER) { /* Only subscriptions that have ended were owed it. */
                T dropped = live_until ? live_until : rewound_until, named = NEVER;
                for (auto *list : {&it.drops, &it.opens, &it.overdue}) for (auto [from, when] : *list) if (from <= seq && when > (list == &it.drops ? dropped : first)) named = min(named, when);
                if (auto run = sources.find(key - 256); feed && run != sources.end()) { /* An open notice in one run covers the next. */
                    for (auto [from, when] : seen_of(&run->second, code).drops) if (when > dropped) named = min(named, when);
                    for (T when : told[key - 256].star_drops) if (when > dropped) named = min(named, when);
                }
                for (T when : star_drops) if (when > dropped) named = min(named, when);
                if (named < NEVER || (feed && !m.n)) fate = UNSUBSCRIBED, at = named;
                if (named < NEVER) RULE("named-at-unsubscribe", feed, 1, "");
            }
            if (!fate) {
                bool in_reach = epoch.announced < NEVER && (!feed || seq < highest);
                for (auto &c : m.copies) in_reach |= longest_calm(c.life->faults, d.faults, max(c.returned, d.opened), min({c.life->killed, c.began + WINDOW, end})) > 1300 * MS;
                if (seq < highest && live_until && open_at < NEVER) RULE("gap-under-an-open-notice", feed, 0, HERE "of %s, open at %.3f", AT, m.copies[0].life->id.c_str(), sec(open_at));
                else if (in_reach && (seq < highest || d.is_last || epoch.over < NEVER)) {
                    if (live_until) RULE("silent-gap", feed, open_at < NEVER, HERE "of %s; highest #%lu", AT, m.copies[0].life->id.c_str(), highest);
                    else RULE("silent-gap-in-a-rewind", feed, open_at < NEVER, HERE "of %s; highest #%lu", AT, m.copies[0].life->id.c_str(), highest);
                }
                at = open_at;
            } else if (live_until) RULE("silent-gap", feed, 1, ""); else RULE("silent-gap-in-a-rewind", feed, 1, "");
            if (!live_until) continue;
            if (!max_age && at < NEVER && fate != UNSUBSCRIBED && !(feed && fate == OVERTAKEN)) {
                bool had_no_fault = false, saveable = false;
                if (fate >= 0) for (auto &c : m.copies) if (c.returned < at - 200 * MS) {
                    T until = min({c.began + WINDOW, c.life->killed, end});
                    had_no_fault |= until - c.returned > SEC && !touched(c.life->faults, c.began - 15 * SEC, at) && !touched(d.faults, c.began - 15 * SEC, at);
                    saveable |= longest_calm(c.life->faults, d.faults, c.returned, until) > 2500 * MS;
                }
#define LOST HERE "of %s, cause %d at %.3f", AT, m.copies[0].life->id.c_str(), fate, sec(at)
                RULE("lost-with-no-fault", feed, !had_no_fault, LOST);
                if (touched(d.faults, first - 15 * SEC, at)) RULE("lost-after-the-desks-fault", feed, had_no_fault || !saveable, LOST);
                else RULE("lost-after-the-publishers-fault", feed, had_no_fault || !saveable, LOST);
            }
            T since = returned, until = min({at, open_at, star_at, live_until, end}); bool is_known = false;
            if (until - since < 300 * MS) continue;
            for (auto &c : m.copies) if (c.began < until) since = max(since, c.returned), is_known |= told[c.life->epoch].announced < c.began;
            if (T due = since + WINDOW + 1200 * MS; is_known && due < until && !touched_by(d.faults, due - 3 * SEC, due, {"pause", "hang", "slow"})) {
                bool is_named = any_of(epoch.star_overdue.begin(), epoch.star_overdue.end(), [&](T when) { return when < due && !known[{&source, m.topic}].at(due - SEC); });
                for (auto *list : {&it.overdue, &it.opens}) for (auto [from, when] : *list) is_named |= from <= seq && when < due && when >= was_within_at;
                RULE("overdue-untold", feed, is_named, HERE "is missing until %.3f", AT, sec(until));
            }
            T &from = judged_until[m.topic];
            from = max(from, since + (feed ? 850 : 300) * MS);
            if (is_known && since < NEVER) for (auto k = lower_bound(ticks.begin(), ticks.end(), pair<T, T>{from, 0}); k < ticks.end() && k->second < until; from = k++->first + 1)
                RULE("lag-without-behind", feed, is_warned(&source, m.topic, k->second) || (deaf.at(k->second) && !known[{&source, m.topic}].at(k->second)), HERE "is missing at %.3f, until %.3f", AT, sec(k->first), sec(until));
        }
    }
    for (Life *l : lives) if (!l->member && held(l->source << 16, max(l->opened, d.opened + SEC), min(l->ended(), end)) && longest_calm(l->faults, d.faults, max(l->opened, d.opened), min(l->ended(), end - 3 * SEC)) > 1500 * MS)
        RULE("life-untold", 0, told[l->epoch].announced < NEVER, "%s", l->id.c_str());
    for (Life *l : lives) {
        Told &epoch = told[l->epoch]; vector<pair<T, T>> silences = {{l->killed, NEVER}};
        l->could_confirm += !epoch.has_lost && d.began < l->closed + WINDOW + SEC && d.end[-1].t > l->opened;
        auto busiest = l->member ? seen.end() : seen.find({&sources[l->epoch], l->source << 16});
        l->should_confirm += d.faults.empty() && d.is_last && !epoch.has_lost && epoch.closed < NEVER && busiest != seen.end() && busiest->second.got && held(l->source << 16, d.opened + 100 * MS, end);
        for (auto &f : l->faults) if (f.kind == "pause" || f.kind == "cut" || f.kind == "mute") silences.push_back({f.from + 30 * MS, f.to - 100 * MS});
        for (auto [from, to] : silences) if (T due = from + 600 * MS; due < min({to, end, l->closed}) && epoch.announced < from && !l->has_twin && !touched(d.faults, from - 12 * SEC, due) && held(l->source << 16, epoch.announced, due))
            RULE("silent-untold", !!l->member, epoch.silent.at(due) || epoch.over < due || (!epoch.stars.empty() && epoch.stars[0].first < due), "%s since %.3f", l->id.c_str(), sec(from));
    }
    if (d.is_last) for (auto &[topic, spells] : behind) if (topic == STAR || held(topic, end - SEC, end))
        RULE("behind-in-the-end", feeds.count(topic >> 16), (topic != STAR && (topic & 0xffff) >= FIRST_TRAIN) || !(spells.at(end) && spells.at(end - 400 * MS) && spells.at(end - 800 * MS)), "%d.%d since %.3f", TOPIC(topic), sec(spells.edges.back()));
    sort(latencies.begin(), latencies.end());
    if (size_t n = latencies.size()) if (d.id == "d0.1" || d.id == "d2.1") printf("latency %s: median %.1f ms, p99.9 %.1f, worst %.0f, of %zu\n", who.c_str(), latencies[n / 2] / 1e6, latencies[n * 999 / 1000] / 1e6, latencies[n - 1] / 1e6, n);
}

void watcher(Desk &d) {
    struct Picture { u64 keys[KEYS] = {}, n = 0, high = 0, epoch = 0; bool in_step = false, stale = false; Source *source = 0; };
    map<uint32_t, Picture> pictures; u64 expected = 0, truth[KEYS], other[KEYS]; T began = NEVER; Rec *status = 0;
    for (Rec *r = d.r; r < d.end; r++) {
        T t = r->t;
        if (r->kind == WATCH) pictures.clear(), expected = r->a, began = t;
        if (r->kind == FAILED || r->kind == MEMBER_DIFFERS || r->kind == UNREADABLE) RULE("false-alarm", 0, 0, "%.3f kind %d", sec(t), r->kind);
        if (r->kind == TICK) for (auto &[topic, p] : pictures) if (p.in_step && !p.stale) {
            Msg *next = p.source->streams[topic].at(p.n + 1); T since = NEVER;
            if (next) for (auto &c : next->copies) since = min(since, c.returned);
            since = max(since + (p.source->is_feed ? 550 * MS : 0), began);
            bool holds = (T)r->a - since < 300 * MS || (state_after(p.n + 1, truth), !memcmp(truth, p.keys, sizeof truth));
            RULE("old-without-stale", p.source->is_feed, holds, "%.3f %d.%d is at %lu, old since %.3f", sec(r->a), TOPIC(topic), p.n, sec(since));
        }
        if (r->kind == STATUS && (status = r)->b && r->c) for (int source = 0; source < 63; source++) if (expected >> source & 1) {
            bool is_heard = false;
            for (Life *l : lives) if (l->source == source && l->complete < t && l->ended() > (T)r->a - 400 * MS) {
                bool is_mute = false;
                for (auto &f : l->faults) is_mute |= f.from < (T)r->a - 400 * MS && t < f.to - 100 * MS && (f.kind == "pause" || f.kind == "cut" || f.kind == "mute");
                is_heard |= !is_mute;
            }
            RULE("fresh-without-a-publisher", feeds.count(source), is_heard, "%.3f p%d", sec(t), source);
        }
        if (r->kind < PUT || r->kind > FRESH) continue;
        Picture &p = pictures[r->topic]; Source *s = source_of(r); bool feed = s && s->is_feed;
        u64 n = r->a;
        if (s && !feed) { auto [number, seq] = s->lives[0]->loaded[r->topic]; n += number - seq; }
        if (feed && r->kind <= IN_STEP) n = s->streams[r->topic].base ? s->streams[r->topic].place_up_to(r->a) : 0;
#undef AT
#define AT sec(t), TOPIC(r->topic), n
        if (r->kind == PUT || r->kind == DELETE) {
            p.keys[r->c % KEYS] = r->b;
            if (r->kind == PUT) RULE("content", feed, !r->flag, HERE, AT);
            if (!r->a || d.kind == "map") continue;
            bool is_next = p.n + 1 == n || (feed && p.n < n && (state_after(p.n, truth), state_after(n - 1, other), !memcmp(truth, other, sizeof truth)));
            RULE("change-order", feed, p.in_step && is_next && (!feed || (s->streams[r->topic].at(n) && s->streams[r->topic].at(n)->number == r->a)) && p.epoch == r->epoch && key_of(n) == (int)r->c && r->b == (deletes(n) ? 0 : n), HERE "after %lu", AT, p.n);
            p.n = p.high = n;
        }
        if (r->kind == IN_STEP && s) {
            state_after(s->state_ends.count(r->topic) && r->a >= s->state_ends[r->topic] ? 0 : n, truth);
            RULE("picture-wrong", feed, !memcmp(truth, p.keys, sizeof truth), HERE, AT);
            RULE("picture-goes-back", feed, p.epoch != r->epoch || n >= p.high, HERE "after %lu", AT, p.high);
            if (d.kind != "map") RULE("change-skipped", feed, !p.in_step || p.n == n || (feed && (state_after(p.n, other), !memcmp(truth, other, sizeof truth))), HERE "after %lu", AT, p.n);
            p.n = p.high = n, p.epoch = r->epoch, p.in_step = true, p.source = s;
        }
        if (r->kind == OUT_OF_DATE) {
            bool has_cause = r->flag == 12 || !s || touched(d.faults, t - 15 * SEC, t) || (r->topic & 0xffff) >= FIRST_TRAIN, is_served = false;
            if (s) for (Life *l : s->lives) is_served |= l->opened < t - 15 * SEC && l->ended() > t && !touched(l->faults, t - 15 * SEC, t);
            RULE("out-of-date-with-no-fault", feed, has_cause || !is_served || d.kind == "map", "%.3f %d.%d cause %d", sec(t), TOPIC(r->topic), r->flag);
            p.in_step = false;
        }
        if (r->kind == STALE || r->kind == FRESH) p.stale = r->kind == STALE;
        if (r->kind == REMOVED) {
            bool is_running = false; /* at a publisher that has had it for 2 s, with no fault */
            for (Life *l : lives) if (l->declared.count(r->topic) && l->declared[r->topic] < t - 2 * SEC && l->ended() > t && !touched(l->faults, t - 2 * SEC, t)) is_running = true;
            for (Life *l : lives) if (l->retired.count(r->topic) && l->retired[r->topic] < t) is_running = false;
            RULE("removed-false", feeds.count(r->topic >> 16), !is_running && !count_if(p.keys, p.keys + KEYS, [](u64 v) { return v; }), "%.3f %d.%d", sec(t), TOPIC(r->topic));
            pictures.erase(r->topic);
        }
    }
    if (!d.is_last || !status) return;
    RULE("incomplete-in-the-end", 0, status->b && status->c, "complete %lu, fresh %lu, expecting %#lx", status->b, status->c, expected);
    map<uint32_t, u64> final;
    for (Life *l : lives) if (l->ended() == NEVER && (!expected || expected >> l->source & 1)) for (auto [topic, load] : l->loaded) if (!l->retired.count(topic)) {
        Stream &stream = sources[l->member ? key_of_run(l->source, l->run) : l->epoch].streams[topic];
        final[topic] = max(final[topic], load.first);
        for (Msg &m : stream.m) if (m.copies.size()) final[topic] = max(final[topic], m.n);
    }
    for (auto &[topic, p] : pictures) RULE("last-picture", feeds.count(topic >> 16), final.count(topic), "%d.%d should be gone", TOPIC(topic));
    for (auto [topic, n] : final) RULE("last-picture", feeds.count(topic >> 16), (state_after(n, truth), !memcmp(truth, pictures[topic].keys, sizeof truth)), "%d.%d should be at %lu, and is at %lu", TOPIC(topic), n, pictures[topic].n);
}

void show(Node &node, T from, T to, set<uint32_t> topics) {
    const char *names[80] = {"", "Message", "Loss", "NewEpoch", "Silent", "Back", "Closed", "NameConflict", "Behind", "Current", "Deaf", "Hearing", "Unicast", "OverBudget", "Multicast", "Blackout", "OtherFormat",
        "PathDown", "PathUp", "SpareLost", "SpareBack", "Disagreement", "Refused", "Retired", 0, 0, 0, 0, 0, 0, "open", "publish", "load", "declare", "retire", "complete", "close", "closed", "subscribe", "unsubscribe", "tick", "status",
        "watch", "failed", "noise", "finish", 0, 0, 0, 0, 0, "Put", "Delete", "InStep", "OutOfDate", "Removed", "Stale", "Fresh", "Synced", "Unsynced", "Unreadable", "MemberLost", "MemberBack", "MemberDiffers", "Offender", "LanDown", "LanUp"};
    map<uint32_t, Rec *> last; set<u64> slots; u64 status = 9;
    for (Rec *r = node.r; r < node.end; r++) {
        bool is_data = r->kind == MESSAGE || r->kind == PUBLISH || r->kind == PUT || r->kind == DELETE, is_shown = topics.empty() ? !is_data : topics.count(r->topic);
        if (r->kind == SUB) for (uint32_t x : topics) is_shown |= (r->topic >> 16 == ANY_SOURCE || r->topic >> 16 == x >> 16) && ((r->topic & 0xffff) == ANY_NUMBER || (r->topic & 0xffff) == (x & 0xffff));
        else if (r->kind == UNSUB) is_shown = slots.count(r->epoch);
        else if (r->kind == STATUS) is_shown = status != r->b * 2 + r->c, status = r->b * 2 + r->c;
        else if (r->topic >= NONE || (r->kind >= OPEN && r->kind != PUBLISH && !r->topic)) { is_shown |= r->who == 255 || (r->kind >= OPEN && r->kind < UPDATE); for (uint32_t x : topics) is_shown |= x >> 16 == r->who >> 2u; }
        if (r->kind == SUB && is_shown) slots.insert(r->epoch);
        if (!is_shown || r->kind == TICK || (T)r->t > to || ((T)r->t < from && r->kind != SUB && r->kind != UNSUB)) continue;
        u64 seq = r->kind == MESSAGE ? r->a & ((1 << 27) - 1) : (r->kind == PUBLISH || r->kind == RETIRE) && !keeps_state(r->topic) ? r->c : r->a; Rec *before = last[r->topic];
        last[r->topic] = is_data ? r : 0;
        u64 was = !before ? 0 : before->kind == MESSAGE ? before->a & ((1 << 27) - 1) : before->kind == PUBLISH && !keeps_state(r->topic) ? before->c : before->a;
        if (is_data && before && (was + 1 == seq || !seq || (feeds.count(r->topic >> 16) && !getenv("ALL"))) && before->t / (SEC / 2) == r->t / (SEC / 2) && r->t - before->t < 200 * MS) continue;
        if (before) printf("      ... up to #%lu at %.3f\n", was, sec(before->t));
        printf("%.3f %s ", sec(r->t), names[r->kind]);
        if (r->who != 255 && (r->kind < OPEN || r->kind > UPDATE)) printf("p%d%s%s[%s] ", r->who >> 2, r->who & 3 ? "/" : "", (const char *[]){"", "a", "b", "c"}[r->who & 3], by_epoch.count(r->epoch) ? by_epoch[r->epoch]->id.c_str() : to_string(r->epoch % 1000).c_str());
        if (r->topic != NONE && r->kind != UNSUB) r->topic == STAR ? printf("> ") : printf("%d.%d ", TOPIC(r->topic));
        if (r->kind == SUB || r->kind == UNSUB) printf("slot %lu rewind %.1f\n", r->epoch, r->b / 1e9);
        else if (r->kind == MESSAGE) printf("#%lu aged %.0f ms\n", seq, (T)(r->t - r->b) / 1e6);
        else if (r->kind == LOSS) printf("#%lu-%ld cause %d\n", seq, r->b, r->flag);
        else if (r->kind == STATUS) printf("complete %lu fresh %lu\n", r->b, r->c);
        else r->kind == OPEN || r->kind < OPEN ? puts("") : printf("#%lu cause %d\n", seq, r->flag);
    }
}

int main(int count, char **v) {
    folder = v[1];
    ifstream world(folder + "/world"); map<string, Node *> nodes; vector<Life *> all;
    for (string word, id; world >> word;)
        if (word == "began") world >> origin;
        else if (int source, run; word == "log") world >> id >> source >> run, read_log(id, source, run);
        else if (word == "life") { Life *l = new Life; world >> l->id >> l->source >> l->member >> l->number >> l->killed; nodes[l->id] = l, all.push_back(l); }
        else if (word == "desk") { Desk *d = new Desk; world >> d->id >> d->kind >> d->is_last; nodes[d->id] = d, desks.push_back(d); }
        else { Fault f; world >> id >> f.kind >> f.from >> f.to; nodes[id]->faults.push_back(f); }
    if (count > 4) {
        set<uint32_t> topics;
        for (Life *l : all) if (load(*l), l->opened < NEVER) by_epoch[l->r->epoch] = l;
        for (int i = 5; i < count; i++) topics.insert(atoi(v[i]) << 16 | atoi(strchr(v[i], '.') + 1));
        load(*nodes.at(v[2])), show(*nodes[v[2]], origin + atof(v[3]) * 1e9, origin + atof(v[4]) * 1e9, topics);
        return 0;
    }
    for (Life *l : all) read_life(l);
    for (Life *l : lives) for (Life *o : lives) l->has_twin |= o != l && o->source == l->source && o->member == l->member && o->opened < l->ended() - 100 * MS && l->opened < o->ended() - 100 * MS;
    for (Desk *d : desks) who = d->id, load(*d), d->kind == "sub" ? subscriber(*d) : watcher(*d);
    for (Life *l : lives) if (who = l->id, l->receipt && !l->member) {
        int watchers = count_if(desks.begin(), desks.end(), [&](Desk *d) { return d->kind != "sub" && d->r < d->end && d->began < (T)l->receipt->t && (T)d->end[-1].t > l->opened; });
        RULE("receipt-false", 0, (int)l->receipt->b <= l->could_confirm + watchers, "confirms %lu, and only %d lacked nothing", l->receipt->b, l->could_confirm + watchers);
        if (!touched(l->faults, l->closed, l->receipt->t)) RULE("receipt-short", 0, (int)l->receipt->b >= l->should_confirm, "confirms %lu, and %d desks with no fault had everything", l->receipt->b, l->should_confirm);
    }
    for (auto &[name, tally] : rules) if (tally.tried) {
        printf("rule %s %lu %lu", name.c_str(), tally.tried, tally.broken);
        for (auto &[id, example] : tally.examples) printf(" | %s x%lu: %s", id.c_str(), example.first, example.second.c_str());
        puts("");
    }
}
