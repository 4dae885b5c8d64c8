/* One client of the public C interface. It takes commands on standard input, and records every call and event as a line
 * in a mapped file, so that the record outlives SIGKILL. Each line begins with CLOCK_BOOTTIME in microseconds.
 *
 *   node LOG pub NAME MEMBER|- ALIVE_MS LIFE [RUN]      node LOG sub      node LOG watch      node LOG map
 *
 * A payload follows from its topic, number and life (0 for members), and has 80 to 400 bytes.
 * A member's number in its source is the same number, unless `shift` or `weave` has said otherwise. */
#define _GNU_SOURCE
#define LINESIDE_ALL_EVENTS
#include <fcntl.h>
#include <lineside.h>
#include <poll.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

typedef unsigned long u64;
#define ROOM (1ul << 30)
#define KEYS 40
#define T(x) (int)((x).size ? (x).size : 1), ((x).size ? (x).data : "-")
#define IS(x) (!strcmp(w[0], x))
#define N(i) (w[i] ? strtoul(w[i], 0, 10) : 0)

static char *out, *end, *w[64];
static uint8_t buffer[LINESIDE_MAX_MESSAGE_BYTES + 64];

static u64 now(void) {
    struct timespec t;
    clock_gettime(CLOCK_BOOTTIME, &t);
    return t.tv_sec * 1000000ul + t.tv_nsec / 1000;
}
static void say(u64 t, const char *format, ...) {
    va_list list;
    if (end - out < 4096) exit(9);
    va_start(list, format);
    out += sprintf(out, "%lu ", t);
    out += vsprintf(out, format, list);
    *out++ = '\n';
    va_end(list);
}
static u64 mix(u64 x) {
    x = (x ^ x >> 31) * 0x9e3779b97f4a7c15ul;
    x = (x ^ x >> 29) * 0xd6e8feb86659fd93ul;
    return x ^ x >> 32;
}
static size_t fill(const char *topic, size_t length, u64 n, u64 life) {
    u64 h = n * 1000003 + life;
    for (size_t i = 0; i < length; i++) h = h * 131 + topic[i];
    h = mix(h);
    size_t size = length > 3 && !memcmp(topic + length - 3, "big", 3) ? 2000 + h % 150000 : 80 + h % 321;
    memcpy(buffer, &n, 8), memcpy(buffer + 8, &life, 8);
    for (size_t i = 16; i < size; i += 8) h = h * 6364136223846793005ul + 1, memcpy(buffer + i, &h, 8);
    return size;
}
/* Gives "NUMBER LIFE WHOLE". */
static const char *read_payload(lineside_text topic, const uint8_t *data, size_t size) {
    static char text[80];
    u64 n = 0, life = 0;
    if (size >= 16) memcpy(&n, data, 8), memcpy(&life, data + 8, 8);
    sprintf(text, "%lu %lu %d", n, life, size >= 16 && fill(topic.data, topic.size, n, life) == size && !memcmp(buffer, data, size));
    return text;
}
static int command(int wait_ms) {
    static char input[1 << 16], line[1 << 12];
    static size_t held;
    char *stop = memchr(input, '\n', held);
    if (!stop) {
        struct pollfd p = {0, POLLIN, 0};
        if (poll(&p, 1, wait_ms) <= 0) return 0;
        ssize_t got = read(0, input + held, sizeof input - held);
        if (got <= 0) _exit(0);
        held += got;
        if (!(stop = memchr(input, '\n', held))) return 0;
    }
    *stop++ = 0, strcpy(line, input), held -= stop - input, memmove(input, stop, held);
    memset(w, 0, sizeof w);
    int count = 0;
    for (char *word = strtok(line, " "); word && count < 63; word = strtok(0, " ")) w[count++] = word;
    return count;
}
static void must(int status) {
    if (status) say(now(), "FAIL %d %s", status, lineside_last_error()), exit(8);
}

static struct topic { char name[64]; uint32_t id; int is_state; double rate; u64 origin, n, place, last, life; } topics[8192];
static int topic_count, is_member;
static u64 life, shift, weave = 1, flows, through;
static int has_position;
static lineside_publisher *publisher;

static struct topic *find(const char *name) {
    for (int i = 0; i < topic_count; i++) if (!strcmp(topics[i].name, name)) return topics + i;
    strcpy(topics[topic_count].name, name);
    return topics + topic_count++;
}
static u64 position(struct topic *t, u64 n) { return shift + n * weave - (weave - 1 - t->place); }
static int reach(int status, u64 number) {
    if (!status) through = number, has_position = 1;
    return status;
}
static int key_of(u64 n) { return mix(n) % KEYS; }
static int deletes(u64 n) { return mix(n) / KEYS % 6 == 0; }
static int change(struct topic *t, u64 number, const char *key, u64 value, u64 *seq) {
    size_t size = fill(t->name, strlen(t->name), value, t->life ?: life);
    if (!value) return is_member ? reach(lineside_delete_numbered(publisher, t->id, number, key), number) : lineside_delete(publisher, t->id, key, seq);
    return is_member ? reach(lineside_put_numbered(publisher, t->id, number, key, buffer, size), number) : lineside_put(publisher, t->id, key, buffer, size, seq);
}
static void emit(struct topic *t, u64 n) {
    u64 seq = 0, before = now();
    char key[16];
    int status;
    say(before, "P %s %lu %lu", t->name, n, t->life);
    if (t->is_state) sprintf(key, "k%d", key_of(n)), status = change(t, n, key, deletes(n) ? 0 : n, &seq);
    else {
        size_t size = fill(t->name, strlen(t->name), n, t->life ?: life);
        status = is_member ? reach(lineside_publish_numbered(publisher, t->id, position(t, n), buffer, size), position(t, n)) : lineside_publish(publisher, t->id, buffer, size, &seq);
    }
    say(now(), "p %d %lu", status, seq);
    t->n = n;
}
static void publish(char **v) {
    u64 within = atol(v[2]) * 1000000ul, epoch, lag = 0, said = 0;
    int alive = within > 0, count;
    is_member = strcmp(v[1], "-") != 0, life = atol(v[3]);
    say(now(), "opening");
    must(is_member ? lineside_publisher_open_member(0, v[0], v[1], v[4] ? atol(v[4]) : 1, within, &publisher)
         : within ? lineside_publisher_open_as(0, v[0], 0, within, &publisher) : lineside_publisher_open(0, v[0], &publisher));
    lineside_publisher_epoch(publisher, &epoch), say(now(), "open %016lx", epoch);
    for (;;) {
        for (int wait = 1; (count = command(wait)); wait = 0) {
            u64 t0 = now();
            if (IS("declare")) must(lineside_declare(publisher, w[1], &find(w[1])->id)), say(t0, "declare %s %s", w[1], w[1]);
            if (IS("state")) find(w[1])->is_state = 1, must(lineside_declare_state(publisher, w[1], &find(w[1])->id)), say(t0, "state %s", w[1]);
            if (IS("stream")) {
                uint32_t ids[64];
                must(lineside_declare_stream(publisher, w[1], (const char *const *)w + 2, count - 2, ids));
                for (int i = 2; i < count; i++) find(w[i])->id = ids[i - 2], say(t0, "declare %s %s", w[i], w[1]);
            }
            if (IS("many")) for (u64 i = 0; i < N(2); i++) { /* PREFIX COUNT IS_STATE: each gets one message or key. */
                struct topic t = {.is_state = N(3)};
                sprintf(t.name, "%s.%lu", w[1], i);
                must((t.is_state ? lineside_declare_state : lineside_declare)(publisher, t.name, &t.id)), emit(&t, is_member && !t.is_state ? through + 1 : 1);
            }
            if (IS("pub")) for (u64 n = N(2); n <= (w[3] ? N(3) : N(2)); n++) emit(find(w[1]), n);
            if (IS("put")) must(change(find(w[1]), N(2), w[3], N(4), 0)), say(t0, "put %s %s %s %s", w[1], w[2], w[3], w[4]);
            if (IS("flow")) { /* TOPIC RATE ORIGIN [BACK [LAST [LIFE]]]: number n is due at ORIGIN + n / RATE. It begins BACK microseconds ago. */
                struct topic *t = find(w[1]);
                t->rate = atof(w[2]) / 1e6, t->origin = N(3), t->last = w[5] ? N(5) : -1, t->life = N(6);
                t->n = t0 > t->origin + lag + N(4) ? (t0 - lag - N(4) - t->origin) * t->rate : 0;
                t->place = flows++ % weave;
                if (t->place) t->n = t[-1].n;
                else if (is_member) must(reach(lineside_resume_after(publisher, t->n * weave), t->n * weave));
                u64 values[KEYS] = {0}, seq = 0;
                char key[16];
                for (u64 n = 1; t->is_state && n <= t->n; n++) values[key_of(n)] = deletes(n) ? 0 : n;
                for (int k = 0; k < KEYS; k++) if (values[k]) sprintf(key, "k%d", k), must(change(t, t->n, key, values[k], &seq));
                say(t0, "flow %s %lu %lu", w[1], t->n, seq);
            }
            if (IS("run")) { /* TOPIC RATE: goes on from the topic's last number. */
                struct topic *t = find(w[1]);
                t->rate = atof(w[2]) / 1e6, t->origin = t0 - t->n / t->rate, t->last = -1;
            }
            if (IS("burst")) for (u64 i = 0; i < N(2); i++) emit(find(w[1]), find(w[1])->n + 1);
            if (IS("retire")) { /* TOPIC [LAST] */
                struct topic *t = find(w[1]);
                while (t->n < N(2)) emit(t, t->n + 1);
                t->rate = 0, t0 = now(), must(is_member ? reach(lineside_retire_numbered(publisher, t->id, through + 1), through + 1) : lineside_retire(publisher, t->id));
                say(t0, "retire %s %lu %d", w[1], t->n, is_member ? lineside_publish_numbered(publisher, t->id, through + 1, "", 0) : lineside_publish(publisher, t->id, "", 0, 0));
            }
            if (IS("skip")) for (int i = 0; i < topic_count; i++) if (!topics[i].is_state) topics[i].n += topics[i].rate * N(1) * 1000;
            if (IS("stop")) { for (int i = 0; i < topic_count; i++) topics[i].rate = 0; say(t0, "stop"); }
            if (IS("complete")) must(lineside_mark_complete(publisher)), say(t0, "complete");
            if (IS("after")) must(reach(lineside_resume_after(publisher, N(1)), N(1)));
            if (IS("unused")) must(reach(lineside_skip_to(publisher, N(1)), N(1)));
            if (IS("finish")) must(lineside_finish(publisher));
            if (IS("shift")) shift = N(1);
            if (IS("weave") && is_member) weave = N(1); /* So many flows, of one rate and origin, take the source's numbers in turn. */
            if (IS("lag")) lag = N(1) * 1000;
            if (IS("life")) life = N(1);
            if (IS("alive")) alive = N(1);
            if (IS("gone")) must(lineside_source_gone(publisher)), say(t0, "gone");
            if (IS("hang")) say(t0, "hang"), usleep(N(1) * 1000), say(now(), "woke");
            if (IS("close")) say(t0, "close"), count = lineside_publisher_close(publisher), say(now(), "closed %d", count), exit(0);
        }
        u64 t0 = now() - lag;
        for (int has_more = 1; has_more;) {
            has_more = 0;
            for (struct topic *t = topics; t < topics + topic_count; t++)
                if (t->rate && t->n < t->last && t0 > t->origin && t->n + 1 <= (t0 - t->origin) * t->rate) emit(t, t->n + 1), has_more = 1;
        }
        /* One that has been given no position is at the start of its source. */
        if (is_member && alive && topic_count && !has_position) reach(lineside_resume_after(publisher, 0), 0);
        if (alive && topic_count && now() - lag - t0 < 20000 && now() - said > 10000) say(said = now(), "alive"), lineside_alive(publisher);
    }
}

static void subscribe(void) {
    static const char *kinds[] = {"?", "M", "Loss", "NewEpoch", "Silent", "Back", "Closed", "NameConflict", "Behind", "Current", "Deaf", "Hearing",
        "Unicast", "OverBudget", "Multicast", "Blackout", "OtherFormat", "PathDown", "PathUp", "SpareLost", "SpareBack", "Disagreement", "Refused", "Retired"};
    lineside_subscriber *s;
    static u64 ids[4096];
    u64 slow = 0, looked = 0, probed = 0;
    char probes[16][64];
    int probe_count = 0;
    must(lineside_subscriber_open(0, &s)), say(now(), "open");
    for (;;) {
        if (now() - looked > 1000) for (looked = now(); command(0);) {
            u64 t0 = now();
            /* sub ID PATTERN [REWIND_MS [MAX_AGE_MS]] */
            if (IS("sub")) must(N(4) ? lineside_subscribe_within(s, w[2], N(4) * 1000000, ids + N(1)) : lineside_subscribe(s, w[2], N(3) * 1000000, ids + N(1))),
                say(t0, "sub %s %s %lu %lu %lu", w[1], w[2], N(3), N(4), now());
            if (IS("unsub")) must(lineside_unsubscribe(s, ids[N(1)])), say(t0, "unsub %s %lu", w[1], now());
            if (IS("hang")) say(t0, "hang"), usleep(N(1) * 1000), say(now(), "woke");
            if (IS("slow")) slow = N(1), say(t0, "slow %lu", slow);
            if (IS("probe")) strcpy(probes[probe_count++], w[1]);
            if (IS("counters")) {
                lineside_counter c[400];
                size_t count;
                lineside_subscriber_counters(s, c, 400, &count);
                for (size_t i = 0; i < count && i < 400; i++) if (c[i].value) say(t0, "counter %.*s %lu", T(c[i].name), c[i].value);
            }
        }
        if (now() - probed > 50000) {
            say(probed = now(), "tick");
            for (int i = 0; i < probe_count; i++) {
                lineside_freshness f;
                u64 lag, t0 = now();
                must(lineside_topic_freshness(s, probes[i], &f, &lag)), say(t0, "fresh %s %d %lu", probes[i], f, lag / 1000);
            }
        }
        lineside_event e;
        size_t count;
        u64 before = now();
        must(lineside_next(s, &e, 2000000, &count));
        if (!count) continue;
        u64 t = now();
        if (e.kind == LINESIDE_MESSAGE)
            say(t, "M %.*s %016lx %.*s %.*s %lu %s %ld %lu", T(e.publisher), e.epoch, T(e.stream), T(e.topic), e.seq,
                read_payload(e.topic, e.payload, e.payload_size), e.published_ns / 1000, t - before);
        else say(t, "%s %.*s %016lx %.*s %.*s %lu %ld %u %lu %.*s", kinds[e.kind < 24 ? e.kind : 0], T(e.publisher), e.epoch, T(e.stream), T(e.topic),
                 e.seq, (long)e.last_seq, e.cause, e.lag_ns / 1000, T(e.interface_name));
        if (slow) usleep(slow);
    }
}

static void on_update(void *unused, const lineside_update *u) {
    static const char *kinds[] = {"?", "Put", "Delete", "InStep", "OutOfDate", "Removed", "Stale", "Fresh", "Synced", "Unsynced", "Unreadable",
        "MemberLost", "MemberBack", "MemberDiffers", "Offender", "LanDown", "LanUp"};
    say(now(), "%s %.*s %016lx %.*s %.*s %lu %s %u %lu", kinds[u->kind < 17 ? u->kind : 0], T(u->publisher), u->epoch, T(u->topic), T(u->key), u->seq,
        read_payload(u->topic, u->value, u->value_size), u->cause, u->watch_id);
}
static void watch(int is_map) {
    lineside_watcher *watcher = 0;
    lineside_map *map = 0;
    static u64 ids[1024];
    static bool is_open[1024];
    u64 probed = 0, slow = 0;
    char probes[16][2][64];
    int probe_count = 0, count;
    must(is_map ? lineside_map_open(0, &map) : lineside_watcher_open(0, &watcher)), say(now(), "open");
    for (;;) {
        while ((count = command(0))) {
            u64 t0 = now();
            const char *const *names = (const char *const *)w + 3;
            if (IS("watch")) { /* ID PATTERN [PUBLISHER...] */
                u64 *id = ids + N(1);
                must(is_map ? lineside_map_watch(map, w[2], names, count - 3, id) : lineside_watch(watcher, w[2], names, count - 3, id));
                is_open[N(1)] = 1, say(t0, "watch %s %lu %s", w[2], *id, w[3] ? w[3] : "-");
            }
            if (IS("unwatch")) {
                must(is_map ? lineside_map_unwatch(map, ids[N(1)]) : lineside_unwatch(watcher, ids[N(1)]));
                is_open[N(1)] = 0, say(t0, "unwatch %lu", ids[N(1)]);
            }
            if (IS("forget")) must(is_map ? lineside_map_forget(map, w[1]) : lineside_watcher_forget(watcher, w[1])), say(t0, "forget %s", w[1]);
            if (IS("slow")) slow = N(1), say(t0, "slow %lu", slow);
            if (IS("hang")) say(t0, "hang"), usleep(N(1) * 1000), say(now(), "woke");
            if (IS("probe")) strcpy(probes[probe_count][0], w[1]), strcpy(probes[probe_count++][1], w[2]);
        }
        char *was = out;
        u64 before = now();
        must(is_map ? lineside_map_changes(map, 5000000, on_update, 0) : lineside_watcher_poll(watcher, 5000000, on_update, 0));
        if (now() - probed > 50000) {
            say(before, "tick %d", out != was), probed = now();
            for (int i = 0; i < 1024; i++) {
                lineside_watch_status s;
                if (!is_open[i]) continue;
                must(is_map ? lineside_map_status(map, ids[i], 0, &s) : lineside_watcher_status(watcher, ids[i], &s));
                say(probed, "status %lu %d %d %lu %s", ids[i], s.is_complete, s.is_fresh, s.lag_ns / 1000, s.waiting_for);
            }
            for (int i = 0; is_map && i < probe_count; i++) {
                uint8_t value[512];
                size_t size = 0;
                bool is_live = 0;
                u64 t0 = now();
                int status = lineside_map_get(map, probes[i][0], probes[i][1], value, sizeof value, &size, &is_live);
                say(t0, "get %s %s %d %s", probes[i][0], probes[i][1], !status && is_live,
                    read_payload((lineside_text){probes[i][0], strlen(probes[i][0])}, value, status ? 0 : size));
            }
        }
        if (slow) usleep(slow);
    }
}

int main(int count, char **v) {
    int file = open(v[1], O_RDWR | O_CREAT, 0644);
    if (file < 0 || ftruncate(file, ROOM) || (out = mmap(0, ROOM, PROT_WRITE, MAP_SHARED, file, 0)) == MAP_FAILED) return 9;
    end = out + ROOM;
    if (!strcmp(v[2], "pub")) publish(v + 3);
    else if (!strcmp(v[2], "sub")) subscribe();
    else watch(!strcmp(v[2], "map"));
}
