/* One client of the public C interface, which takes commands on standard input and records all that it does (rec.h).
 *
 *   node FILE pub source=N member=0|1|2|3 life=N origin=NS rate=N topics=N states=N trains=0|1 train_rate=N surge=0|1 lag=MS back=MS
 *                 run=N begins=MS ends=MS first=N finishes=0|1 sparse=0|1
 *   node FILE log ...    with a member's options: records its source's whole run at once, and publishes nothing
 *   node FILE sub | watch | map | canary
 *
 * Message n of a topic is due at a time that follows from the origin, so members agree. Topics' rates follow Zipf's law.
 * A run lasts from `begins` to `ends` after the origin, and its numbers begin above `first`. With `sparse`, it leaves some unused. */
#define _GNU_SOURCE
#include "rec.h"
#include <fcntl.h>
#include <lineside.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
#define ROOM (4ul << 30)
#define IS(x) (!strcmp(w[0], x))
#define N(i) (w[i] ? strtoul(w[i], 0, 10) : 0)

static Rec *out;
static char *w[64], **arguments;
static uint8_t buffer[1 << 20];
static int has_large_messages; /* with LARGE in the environment, one in 1,000 has up to 300 kB */

static u64 now(void) { struct timespec t; clock_gettime(CLOCK_BOOTTIME, &t); return t.tv_sec * SEC + t.tv_nsec; }
static Rec *note(int kind, Rec r) { *out = r; __atomic_store_n(&out->kind, kind, __ATOMIC_RELEASE); return out++; }
static void must(int status) { if (status) fprintf(stderr, "failed: %s\n", lineside_last_error()), note(FAILED, (Rec){now(), .a = -status}), exit(8); }
static long option(const char *name) {
    for (char **a = arguments; *a; a++) if (!strncmp(*a, name, strlen(name)) && (*a)[strlen(name)] == '=') return atol(*a + strlen(name) + 1);
    return 0;
}
static int command(int wait_ms) {
    static char input[1 << 16], line[1024];
    static size_t held;
    char *stop = memchr(input, '\n', held);
    if (!stop) {
        struct pollfd p = {0, POLLIN, 0};
        if (poll(&p, 1, wait_ms) <= 0) return 0;
        ssize_t got = read(0, input + held, sizeof input - held);
        if (got <= 0) _exit(0);
        if (!(stop = memchr(input, '\n', held += got))) return 0;
    }
    *stop++ = 0, strcpy(line, input), held -= stop - input, memmove(input, stop, held), memset(w, 0, sizeof w);
    int count = 0;
    for (char *word = strtok(line, " "); word && count < 63; word = strtok(0, " ")) w[count++] = word;
    return count;
}
static size_t fill(uint32_t topic, u64 n, u64 life) {
    u64 h = mix(mix(n) + topic + (life << 32));
    size_t size = 80 + h % (has_large_messages && (h >> 40) % 1000 == 0 ? 300000 : 321);
    memcpy(buffer, &n, 8), memcpy(buffer + 8, &life, 8);
    for (size_t i = 16; i < size; i += 8) h = h * 6364136223846793005ul + 1, memcpy(buffer + i, &h, 8);
    return size;
}
static const char *name_of(uint32_t topic, char *text) { sprintf(text, "%c.%u.%u", keeps_state(topic) ? 's' : 'm', topic >> 16, topic & 0xffff); return text; }
static u64 number(const char **at, const char *end) { u64 n = 0; while (*at < end && **at >= '0' && **at <= '9') n = n * 10 + *(*at)++ - '0'; ++*at; return n; }
static uint32_t code_of(lineside_text text) {
    if (text.size < 5) return text.size ? STAR : NONE;
    const char *at = text.data + 2, *end = text.data + text.size;
    uint32_t source = number(&at, end);
    return source << 16 | number(&at, end);
}
static uint8_t who_is(lineside_text name) { /* source << 2 | member */
    const char *at = name.data + 1, *end = name.data + name.size;
    if (!name.size || name.data[0] != 'p') return 255;
    int source = number(&at, end);
    return source << 2 | (at < end ? *at - 'a' + 1 : 0);
}

static struct topic { uint32_t code, id; double rate, phase; u64 n, first, last, begins; } topics[4096];
static int topic_count, member, source, is_log;
static int is_reading; /* A member works out its source's log from the origin, and publishes only the part that it reads. */
static u64 life, origin, position, next_train;
static lineside_publisher *publisher;

static int change(struct topic *t, int k, u64 value, u64 *seq) {
    char key[8];
    size_t size = fill(t->code, value, life);
    sprintf(key, "%d", k);
    if (!value) return member ? lineside_delete_numbered(publisher, t->id, position, key) : lineside_delete(publisher, t->id, key, seq);
    return member ? lineside_put_numbered(publisher, t->id, position, key, buffer, size) : lineside_put(publisher, t->id, key, buffer, size, seq);
}
static void emit(struct topic *t, u64 due) {
    u64 n = ++t->n, seq = ++position;
    if (!is_reading) return;
    Rec *r = note(PUBLISH, (Rec){now(), due, n, .c = seq, .topic = t->code});
    if (is_log) return;
    size_t size = keeps_state(t->code) ? 0 : fill(t->code, n, life);
    r->flag = -(keeps_state(t->code) ? change(t, key_of(n), deletes(n) ? 0 : n, &seq)
                : member ? lineside_publish_numbered(publisher, t->id, position, buffer, size) : lineside_publish(publisher, t->id, buffer, size, &seq));
    r->c = member ? position : seq, __atomic_store_n(&r->b, now(), __ATOMIC_RELEASE);
}
static void retire(struct topic *t, u64 due) {
    position++;
    if (!is_reading) return;
    Rec *r = note(RETIRE, (Rec){now(), due, .c = position, .topic = t->code});
    if (!is_log) must(member ? lineside_retire_numbered(publisher, t->id, position) : lineside_retire(publisher, t->id));
    __atomic_store_n(&r->b, now(), __ATOMIC_RELEASE);
}
static u64 due_by(struct topic *t, u64 when) { /* With `surge`, the feed is trebled for 0.4 s in every 7. */
    static long surge = -1;
    if (surge < 0) surge = option("surge");
    if (t->last) { u64 n = t->first + (when < t->begins ? 0 : (when - t->begins) * t->rate / SEC); return n < t->last ? n : t->last; }
    u64 x = when - origin, part = x % (7 * SEC);
    if (surge) x += 2 * (x / (7 * SEC) * 400 * MS + (part > 6600 * MS ? part - 6600 * MS : 0));
    return x * t->rate / SEC + t->phase;
}
static void declare(struct topic *t) {
    char name[32];
    u64 values[KEYS], seq = 0, began = now();
    if (!is_log && (member || !shares_stream(t->code))) must((keeps_state(t->code) ? lineside_declare_state : lineside_declare)(publisher, name_of(t->code, name), &t->id));
    note(DECLARE, (Rec){began, .a = t->n, .topic = t->code});
    if (is_log || !keeps_state(t->code)) return;
    state_after(t->n, values);
    for (int k = 0; k < KEYS; k++) if (values[k]) must(change(t, k, values[k], &seq));
    note(LOAD, (Rec){began, .a = t->n, .c = seq, .topic = t->code});
}
static void add_zipf(int first, int count, double rate) {
    double sum = 0;
    for (int i = 1; i <= count; i++) sum += 1.0 / i;
    for (int i = 0; i < count; i++) topics[topic_count++] = (struct topic){source << 16 | (first + i), 0, rate / sum / (i + 1), mix(first + i) % 1000 / 1000.0};
}
/* Reads the source up to `cursor`. A train sends `train_rate` messages a second for 0.2 to 3.2 s, and is then retired. A feed uses the names of trains without state again, after 4.5 or 20.7 s. */
static void advance(u64 cursor) {
    static long trains = -1, states, sparse;
    if (trains < 0) trains = option("trains") * option("train_rate"), states = option("states"), sparse = option("sparse");
    for (; trains && origin + next_train * 300 * MS <= cursor; next_train++) {
        u64 train = next_train, name = FIRST_TRAIN + (!member || keeps_state(FIRST_TRAIN + train) ? train : train % 3 ? train % 69 : train % 15);
        u64 first = member && !keeps_state(name) ? train * 400 : 0;
        if (!states && keeps_state(name)) continue;
        topics[topic_count++] = (struct topic){source << 16 | name, 0, trains, 0, first, first, first + (20 + mix(train * 8 + source) % 300) * trains / 100, origin + train * 300 * MS};
        if (is_reading) declare(topics + topic_count - 1);
    }
    for (struct topic *t = topics; t < topics + topic_count; t++) {
        for (u64 due = due_by(t, cursor); t->n < due;) emit(t, cursor);
        if (t->last && t->n == t->last) retire(t, cursor), *t-- = topics[--topic_count];
    }
    if (member && sparse && mix(cursor) % 8 == 0 && (position += 1 + mix(cursor) / 8 % 50, is_reading) && !is_log) must(lineside_skip_to(publisher, position));
}
static void leave(void) {
    lineside_receipt receipt = {0};
    note(CLOSING, (Rec){now()});
    int status = lineside_publisher_close_with_receipt(publisher, &receipt);
    note(DONE, (Rec){now(), receipt.unheard, -status, receipt.confirmed, receipt.lost}), exit(0);
}
static void publish(void) {
    char name[8], letter[2] = {0}, names[5][32];
    u64 epoch, lag = option("lag") * MS, said = 0, stops = -1, skips_to = 0, states = option("states");
    member = option("member"), source = option("source"), life = member ? 0 : option("life"), origin = option("origin");
    u64 begins = origin + option("begins") * MS, ends = option("ends") ? origin + option("ends") * MS : -1ul, cursor = origin;
    u64 from = is_log ? begins : now() - lag - option("back") * MS;
    sprintf(name, "p%d", source), letter[0] = 'a' + member - 1;
    add_zipf(0, option("topics"), option("rate") * (states ? 0.85 : 1)), add_zipf(FIRST_STATE, states, option("rate") * 0.15);
    if (!member) advance(cursor = from);
    while (member && cursor < ends && (cursor < from || cursor < begins)) if (advance(cursor += MS), cursor == begins) position = option("first");
    if (is_log) {
        note(OPEN, (Rec){now()}), is_reading = 1;
        for (int i = 0; i < topic_count; i++) declare(topics + i);
        while (cursor < ends) advance(cursor += MS);
        exit(0);
    }
    u64 began = now();
    must(member ? lineside_publisher_open_member(0, name, letter, option("run"), 500 * MS, &publisher) : lineside_publisher_open(0, name, &publisher));
    lineside_publisher_epoch(publisher, &epoch), note(OPEN, (Rec){now(), epoch, began, option("run"), position});
    if (member && cursor == begins && position) must(lineside_resume_after(publisher, 0)), must(lineside_skip_to(publisher, position));
    else if (member) must(lineside_resume_after(publisher, position));
    if (!member && option("topics") >= 9) {
        uint32_t ids[4];
        const char *shared[4];
        for (int i = 0; i < 4; i++) shared[i] = name_of(topics[5 + i].code, names[i]);
        must(lineside_declare_stream(publisher, name_of(source << 16 | SHARED_STREAM, names[4]), shared, 4, ids));
        for (int i = 0; i < 4; i++) topics[5 + i].id = ids[i];
    }
    for (int i = 0; i < topic_count; i++) declare(topics + i);
    if (states || !member) must(lineside_mark_complete(publisher)), note(COMPLETE, (Rec){now()});
    is_reading = 1;
    for (;;) {
        for (int wait = 4 * (cursor + lag + MS > now() || cursor > stops); command(wait); wait = 0) {
            if (IS("stop")) stops = N(1);
            if (IS("hang")) usleep(N(1) * 1000);
            if (IS("skip") && member && !states) skips_to = cursor + N(1) * MS, is_reading = 0;
            if (IS("close")) leave();
        }
        for (int step = 0; step < 20 && cursor + lag + MS <= now() && cursor <= stops && cursor < ends; step++) {
            advance(cursor += MS);
            if (is_reading || cursor < skips_to) continue;
            is_reading = 1;
            for (int i = 0; i < topic_count; i++) if (topics[i].last) declare(topics + i);
            must(lineside_resume_after(publisher, position));
        }
        if (cursor >= ends) { if (option("finishes") && is_reading) note(FINISH, (Rec){now()}), must(lineside_finish(publisher)); leave(); }
        if (member && is_reading && (cursor + lag + 50 * MS > now() || cursor > stops) && now() - said > 10 * MS) said = now(), lineside_alive(publisher);
    }
}

static int is_wrong(uint32_t topic, const uint8_t *data, size_t size, u64 *n, u64 *life) {
    if (size < 16) return 1;
    memcpy(n, data, 8), memcpy(life, data + 8, 8);
    return fill(topic, *n, *life) != size || memcmp(buffer, data, size);
}
static void subscribe(void) {
    lineside_subscriber *s;
    static u64 ids[1 << 16];
    u64 slow = 0, looked = 0, ticked = 0, began = now(), taken = 0;
    must(lineside_subscriber_open(0, &s)), note(OPEN, (Rec){now(), 0, began});
    for (;;) {
        if (now() - looked > 5 * MS) for (looked = now(); command(0);) {
            began = now();
            if (IS("sub")) { /* SLOT SOURCE NUMBER REWIND_MS MAX_AGE_MS */
                char pattern[32];
                N(3) == ANY_NUMBER ? N(2) == ANY_SOURCE ? sprintf(pattern, "m.>") : sprintf(pattern, "m.%s.>", w[2]) : sprintf(pattern, "m.%s.%s", N(2) == ANY_SOURCE ? "*" : w[2], w[3]);
                must(N(5) ? lineside_subscribe_within(s, pattern, N(5) * MS, ids + N(1)) : lineside_subscribe(s, pattern, N(4) * MS, ids + N(1)));
                note(SUB, (Rec){now(), N(1), began, N(4) * MS, N(5) * MS, N(2) << 16 | N(3)});
            }
            if (IS("unsub")) must(lineside_unsubscribe(s, ids[N(1)])), note(UNSUB, (Rec){now(), N(1), began});
            if (IS("hang")) usleep(N(1) * 1000);
            if (IS("slow")) slow = N(1);
            if (IS("counters")) {
                lineside_counter c[400];
                size_t count;
                lineside_subscriber_counters(s, c, 400, &count);
                for (size_t i = 0; i < count && i < 400; i++) if (c[i].value) fprintf(stderr, "%.*s=%lu ", (int)c[i].name.size, c[i].name.data, c[i].value);
                fputc('\n', stderr);
            }
        }
        lineside_event e;
        size_t count;
        began = now(), must(lineside_next(s, &e, 10 * MS, &count));
        u64 t = now(), n = 0, life = 0;
        if (count && e.kind == MESSAGE) { /* A payload's number and life go in the top of `a`. */
            uint32_t topic = code_of(e.topic);
            int wrong = is_wrong(topic, e.payload, e.payload_size, &n, &life);
            note(MESSAGE, (Rec){t, e.epoch, e.seq | n << 27 | life << 54, e.published_ns, began, topic, 0, who_is(e.publisher), wrong});
        } else if (count) note(e.kind, (Rec){t, e.epoch, e.seq, e.kind == LOSS ? e.last_seq : e.lag_ns, code_of(e.topic), code_of(e.kind == LOSS ? e.stream : e.topic), 0, who_is(e.publisher), e.cause});
        if ((!count || e.kind == MESSAGE) && t - ticked > 20 * MS) note(TICK, (Rec){ticked = t, 0, began});
        if (slow && ++taken % 10 == 0) usleep(slow);
    }
}

static void on_update(void *unused, const lineside_update *u) {
    const char *key = u->key.data;
    uint32_t topic = code_of(u->topic);
    u64 n = 0, life = 0;
    int flag = u->kind == LINESIDE_PUT ? is_wrong(topic, u->value, u->value_size, &n, &life) : u->cause;
    note(UPDATE + u->kind, (Rec){now(), u->epoch, u->seq, n, number(&key, key + u->key.size), topic, 0, who_is(u->publisher), flag});
}
static void watch(int is_map) {
    lineside_watcher *watcher = 0;
    lineside_map *map = 0;
    u64 id = 0, ticked = 0, slow = 0, began = now(), watching = 0;
    must(is_map ? lineside_map_open(0, &map) : lineside_watcher_open(0, &watcher)), note(OPEN, (Rec){now(), 0, began});
    for (;;) {
        for (int count; (count = command(0));) {
            const char *const *names = (const char *const *)w + 1;
            u64 expected = 0;
            for (int i = 1; i < count; i++) expected |= 1ul << atoi(w[i] + 1);
            if (IS("watch") && watching) must(is_map ? lineside_map_unwatch(map, id) : lineside_unwatch(watcher, id));
            char pattern[32] = "s.>"; /* A watch of one publisher takes only its topics. */
            if (IS("watch") && count == 2) sprintf(pattern, "s.%s.>", w[1] + 1);
            if (IS("watch")) must(is_map ? lineside_map_watch(map, pattern, names, count - 1, &id) : lineside_watch(watcher, pattern, names, count - 1, &id)), watching = 1, note(WATCH, (Rec){now(), .a = expected});
            if (IS("slow")) slow = N(1) * 100;
            if (IS("hang")) usleep(N(1) * 1000);
        }
        began = now(), must(is_map ? lineside_map_changes(map, 10 * MS, on_update, 0) : lineside_watcher_poll(watcher, 10 * MS, on_update, 0));
        if (watching && now() - ticked > 50 * MS) {
            lineside_watch_status s;
            note(TICK, (Rec){ticked = now(), 0, began});
            must(is_map ? lineside_map_status(map, id, 0, &s) : lineside_watcher_status(watcher, id, &s));
            note(STATUS, (Rec){now(), 0, ticked, s.is_complete, s.is_fresh});
            static char waited_for[256];
            if (strcmp(waited_for, s.waiting_for)) fprintf(stderr, "%lu waiting for: %s\n", ticked / MS, strcpy(waited_for, s.waiting_for));
        }
        if (slow || is_map) usleep(slow ?: 40000);
    }
}

int main(int count, char **v) {
    int file = open(v[1], O_RDWR | O_CREAT, 0644);
    if (file < 0 || ftruncate(file, ROOM) || (out = mmap(0, ROOM, PROT_WRITE, MAP_SHARED, file, 0)) == MAP_FAILED) return 9;
    arguments = v + 3, has_large_messages = getenv("LARGE") != 0;
    if ((is_log = !strcmp(v[2], "log")) || !strcmp(v[2], "pub")) publish();
    if (!strcmp(v[2], "sub")) subscribe();
    if (strcmp(v[2], "canary")) watch(!strcmp(v[2], "map"));
    for (u64 t = now(); command(5), 1; t = now()) if (now() - t > 15 * MS) note(NOISE, (Rec){now(), .a = now() - t - 5 * MS});
}
