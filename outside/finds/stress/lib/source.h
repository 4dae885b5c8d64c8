/* When each event of a source is due, and its number if the source is a feed's. The checker knows this as well as its members do.
 *
 * Time goes in ticks of a millisecond, and in each tick topics take their turns by number. An event's number in a feed is its
 * tick, its topic and its count on that topic, in one word. A train's retirement has the count after its last message. */
#include "rec.h"

struct shape { u64 origin, source, rate, topics, states, surge; };
struct topic { uint32_t code, id; double rate, phase; u64 n, last, begins; };
enum { COUNT_BITS = 27, TICK_SHIFT = 40 };
#define COUNT_MASK ((1ul << COUNT_BITS) - 1)

static inline struct topic topic_of(const struct shape *s, uint32_t number) {
    struct topic t = {(uint32_t)s->source << 16 | number};
    if (number >= FIRST_TRAIN) { /* A train runs for 0.2 to 3.2 s, and is then retired. */
        u64 train = number - FIRST_TRAIN;
        t.rate = 100, t.last = 20 + mix(train * 8 + s->source) % 300, t.begins = s->origin + train * 300 * MS;
        return t;
    }
    int is_state = number >= FIRST_STATE, count = is_state ? s->states : s->topics;
    double sum = 0, rate = s->rate * (is_state ? 0.15 : s->states ? 0.85 : 1);
    for (int i = 1; i <= count; i++) sum += 1.0 / i;
    t.rate = rate / sum / (number - is_state * FIRST_STATE + 1), t.phase = mix(number) % 1000 / 1000.0;
    return t;
}
/* With `surge`, the source is trebled for 0.4 s in every 7. */
static inline u64 due_by(const struct shape *s, const struct topic *t, u64 when) {
    if (t->last) { u64 n = when < t->begins ? 0 : (when - t->begins) * t->rate / SEC; return n < t->last ? n : t->last; }
    u64 x = when < s->origin ? 0 : when - s->origin, part = x % (7 * SEC);
    if (s->surge) x += 2 * (x / (7 * SEC) * 400 * MS + (part > 6600 * MS ? part - 6600 * MS : 0));
    return x * t->rate / SEC + t->phase;
}
static inline u64 number_of(const struct shape *s, u64 due, uint32_t topic, u64 n) {
    return (due - s->origin) / MS << TICK_SHIFT | (u64)(topic & 0xffff) << COUNT_BITS | n;
}
static inline u64 end_of_tick(const struct shape *s, u64 due) { return number_of(s, due + MS, 0, 0) - 1; }
/* How many messages or changes the topic has at or below this number. */
static inline u64 count_through(const struct shape *s, const struct topic *t, u64 number) {
    u64 due = s->origin + (number >> TICK_SHIFT) * MS, before = due_by(s, t, due - MS), all = due_by(s, t, due), base = number_of(s, due, t->code, 0);
    return number < base + before ? before : number - base < all ? number - base : all;
}
