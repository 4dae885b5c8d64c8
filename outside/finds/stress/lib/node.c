/* One client of the public C interface, which takes commands on standard input and records all that it does (rec.h).
 *
 *   node FILE pub source=N member=0|1|2 life=N origin=NS rate=N topics=N states=N trains=0|1 surge=0|1 lag=MS back=MS
 *   node FILE sub | watch | map | canary
 *
 * Message n of a topic is due at a time that follows from the origin, so members agree (source.h). Topics' rates follow Zipf's law. */
#define _GNU_SOURCE
#include "source.h"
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
static char *w[16], **arguments;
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
    static char input[1 << 16], line[256];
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
    for (char *word = strtok(line, " "); word && count < 15; word = strtok(0, " ")) w[count++] = word;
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

static uint64_t epoch_of(u64 epoch, uint8_t who) { return epoch == 1 ? (who + 1) << 20 : epoch; } /* All feeds are in run 1. */

static struct topic topics[4096]; /* in the order of their numbers */
static struct shape shape;
static int topic_count, member;
static u64 life;
static lineside_publisher *publisher;

static int change(struct topic *t, u64 number, int k, u64 value, u64 *seq) {
    char key[8];
    size_t size = fill(t->code, value, life);
    sprintf(key, "%d", k);
    if (!value) return member ? lineside_delete_numbered(publisher, t->id, number, key) : lineside_delete(publisher, t->id, key, seq);
    return member ? lineside_put_numbered(publisher, t->id, number, key, buffer, size) : lineside_put(publisher, t->id, key, buffer, size, seq);
}
static u64 go_to(struct topic *t, u64 due, u64 n) {
    u64 number = number_of(&shape, due, t->code, n);
    if (member) must(lineside_skip_to(publisher, number - 1));
    return number;
}
static void emit(struct topic *t, u64 due) {
    u64 n = ++t->n, number = go_to(t, due, n), seq = number;
    Rec *r = note(PUBLISH, (Rec){now(), due, n, .topic = t->code});
    size_t size = keeps_state(t->code) ? 0 : fill(t->code, n, life);
    r->flag = -(keeps_state(t->code) ? change(t, number, key_of(n), deletes(n) ? 0 : n, &seq)
                : member ? lineside_publish_numbered(publisher, t->id, number, buffer, size) : lineside_publish(publisher, t->id, buffer, size, &seq));
    r->c = seq, __atomic_store_n(&r->b, now(), __ATOMIC_RELEASE);
}
static void retire(struct topic *t, u64 due) {
    u64 number = go_to(t, due, t->n + 1);
    note(RETIRE, (Rec){now(), .a = t->n, .topic = t->code});
    must(member ? lineside_retire_numbered(publisher, t->id, number) : lineside_retire(publisher, t->id));
    memmove(t, t + 1, (topics + --topic_count - t) * sizeof *t);
}
static void declare(struct topic *t, u64 from) {
    char name[32];
    u64 values[KEYS], seq = 0, began = now();
    if (member || !shares_stream(t->code)) must((keeps_state(t->code) ? lineside_declare_state : lineside_declare)(publisher, name_of(t->code, name), &t->id));
    note(DECLARE, (Rec){began, .topic = t->code});
    t->n = due_by(&shape, t, from);
    if (!keeps_state(t->code)) return;
    state_after(t->n, values);
    for (int k = 0; k < KEYS; k++) if (values[k]) must(change(t, end_of_tick(&shape, from), k, values[k], &seq));
    note(LOAD, (Rec){began, .a = t->n, .c = seq, .topic = t->code});
}
static void publish(void) {
    char name[8], letter[2] = {0}, names[5][32];
    u64 epoch, lag = option("lag") * MS, said = 0, train = 0, stops = -1, misses_until = 0, trains = option("trains");
    shape = (struct shape){option("origin"), option("source"), option("rate"), option("topics"), option("states"), option("surge")};
    member = option("member"), life = member ? 0 : option("life");
    sprintf(name, "p%lu", shape.source), letter[0] = 'a' + member - 1;
    u64 began = now();
    must(member ? lineside_publisher_open_member(0, name, letter, 1, 500 * MS, &publisher) : lineside_publisher_open(0, name, &publisher));
    lineside_publisher_epoch(publisher, &epoch), note(OPEN, (Rec){now(), epoch, began});
    note(SHAPE, (Rec){now(), shape.origin, shape.rate, shape.topics, shape.states, .flag = shape.surge});
    for (int i = 0; i < shape.topics; i++) topics[topic_count++] = topic_of(&shape, i);
    for (int i = 0; i < shape.states; i++) topics[topic_count++] = topic_of(&shape, FIRST_STATE + i);
    if (!member && shape.topics >= 9) {
        uint32_t ids[4];
        const char *shared[4];
        for (int i = 0; i < 4; i++) shared[i] = name_of(topics[5 + i].code, names[i]);
        must(lineside_declare_stream(publisher, name_of(shape.source << 16 | SHARED_STREAM, names[4]), shared, 4, ids));
        for (int i = 0; i < 4; i++) topics[5 + i].id = ids[i];
    }
    u64 cursor = shape.origin + (now() - lag - option("back") * MS - shape.origin) / MS * MS;
    if (member) must(lineside_resume_after(publisher, end_of_tick(&shape, cursor)));
    for (int i = 0; i < topic_count; i++) declare(topics + i, cursor);
    for (int is_first = 1;; is_first = 0) {
        for (int wait = cursor + lag + MS > now() || cursor > stops; command(wait); wait = 0) {
            if (IS("stop")) stops = N(1);
            if (IS("hang")) usleep(N(1) * 1000);
            if (IS("skip")) misses_until = cursor + N(1) * MS; /* Only one without state may. */
            if (IS("close")) { note(CLOSING, (Rec){now()}); int status = lineside_publisher_close(publisher); note(DONE, (Rec){now(), .a = -status}), exit(0); }
        }
        for (int step = 0; step < 20 && (is_first || cursor + lag + MS <= now()) && cursor <= stops; step++) {
            for (; trains && shape.origin + train * 300 * MS <= cursor; train++) {
                struct topic t = topic_of(&shape, FIRST_TRAIN + train);
                if (due_by(&shape, &t, cursor) < t.last) topics[topic_count] = t, declare(topics + topic_count++, is_first ? cursor : 0);
            }
            if (is_first) {
                if (!member || shape.states || trains) must(lineside_mark_complete(publisher));
                note(COMPLETE, (Rec){now()});
                break;
            }
            cursor += MS;
            for (struct topic *t = topics; t < topics + topic_count; t++) {
                if (cursor <= misses_until) t->n = due_by(&shape, t, cursor);
                for (u64 due = due_by(&shape, t, cursor); t->n < due;) emit(t, cursor);
                if (t->last && t->n == t->last) retire(t--, cursor);
            }
            if (member) must((cursor <= misses_until ? lineside_resume_after : lineside_skip_to)(publisher, end_of_tick(&shape, cursor)));
        }
        if (member && (cursor + lag + 50 * MS > now() || cursor > stops) && now() - said > 10 * MS) said = now(), lineside_alive(publisher);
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
        int is_of_feed = count && e.epoch == 1;
        if (count) e.epoch = epoch_of(e.epoch, who_is(e.publisher));
        if (count && e.kind == MESSAGE) { /* A payload's number and life go in the top of `a`. */
            uint32_t topic = code_of(e.topic);
            int wrong = is_wrong(topic, e.payload, e.payload_size, &n, &life);
            if (is_of_feed) wrong |= (e.seq >> COUNT_BITS & 0x1fff) != (topic & 0xffff), e.seq &= COUNT_MASK;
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
    note(UPDATE + u->kind, (Rec){now(), epoch_of(u->epoch, who_is(u->publisher)), u->seq, n, number(&key, key + u->key.size), topic, 0, who_is(u->publisher), flag});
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
            for (int i = 1; i < count; i++) expected |= 1 << atoi(w[i] + 1);
            if (IS("watch") && watching) must(is_map ? lineside_map_unwatch(map, id) : lineside_unwatch(watcher, id));
            if (IS("watch")) must(is_map ? lineside_map_watch(map, "s.>", names, count - 1, &id) : lineside_watch(watcher, "s.>", names, count - 1, &id)), watching = 1, note(WATCH, (Rec){now(), .a = expected});
            if (IS("slow")) slow = N(1) * 100;
            if (IS("hang")) usleep(N(1) * 1000);
        }
        began = now(), must(is_map ? lineside_map_changes(map, 10 * MS, on_update, 0) : lineside_watcher_poll(watcher, 10 * MS, on_update, 0));
        if (watching && now() - ticked > 50 * MS) {
            lineside_watch_status s;
            note(TICK, (Rec){ticked = now(), 0, began});
            must(is_map ? lineside_map_status(map, id, 0, &s) : lineside_watcher_status(watcher, id, &s));
            note(STATUS, (Rec){now(), 0, ticked, s.is_complete, s.is_fresh});
        }
        if (slow || is_map) usleep(slow ?: 40000);
    }
}

int main(int count, char **v) {
    int file = open(v[1], O_RDWR | O_CREAT, 0644);
    if (file < 0 || ftruncate(file, ROOM) || (out = mmap(0, ROOM, PROT_WRITE, MAP_SHARED, file, 0)) == MAP_FAILED) return 9;
    arguments = v + 3, has_large_messages = getenv("LARGE") != 0;
    if (!strcmp(v[2], "pub")) publish();
    if (!strcmp(v[2], "sub")) subscribe();
    if (strcmp(v[2], "canary")) watch(!strcmp(v[2], "map"));
    for (u64 t = now(); command(5), 1; t = now()) if (now() - t > 15 * MS) note(NOISE, (Rec){now(), .a = now() - t - 5 * MS});
}
