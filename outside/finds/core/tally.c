/* A client for loads that are too heavy to record whole. Times are CLOCK_BOOTTIME in microseconds.
 *
 *   tally pub NAME MEMBER|- TOPICS RATE ORIGIN SECONDS TICK_MS SIZE      tally sub ORIGIN MAX_AGE_MS PATTERN...
 *
 * A publisher deals its messages over NAME.0 and so on, in a burst each tick. SIZE 0 gives 80 to 400 bytes. A subscriber checks
 * each message and notice. Ten times a second it prints "SECONDS got MESSAGES TOO_OLD LOST WORST_MS", with all but the last summed. */
#define LINESIDE_ALL_EVENTS
#include <lineside.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define T(x) (int)((x).size ? (x).size : 1), ((x).size ? (x).data : "-")
#define SAY(format, ...) printf("%.3f " format "\n", (now() - origin) / 1e6, __VA_ARGS__)
static long origin, words[1 << 17];

static long now(void) {
    struct timespec t;
    clock_gettime(CLOCK_BOOTTIME, &t);
    return t.tv_sec * 1000000 + t.tv_nsec / 1000;
}
static void must(int status) {
    if (status) SAY("WRONG failure %s", lineside_last_error()), exit(8);
}
static void publish(char **v) {
    static uint32_t ids[8192];
    long is_member = strcmp(v[1], "-"), topics = atol(v[2]), rate = atol(v[3]), tick = atol(v[6]) * 1000, size = atol(v[7]);
    lineside_publisher *p;
    char name[64];
    origin = atol(v[4]);
    /* A feed's topics take its numbers in turn. Its run is their count, so that desks can tell which are whose. */
    must(is_member ? lineside_publisher_open_member(0, v[0], v[1], topics, 500000000, &p) : lineside_publisher_open(0, v[0], &p));
    for (int i = 0; i < topics; i++) sprintf(name, "%s.%d", v[0], i), must(lineside_declare(p, name, ids + i));
    for (long i = now() > origin ? (now() - origin) * rate / 1000000 : 0, all = rate * atol(v[5]), said = 0, t; i < all; i++) {
        long due = origin + i * 1000000 / rate / tick * tick, bytes = size ? size : 80 + i * 7919 % 321;
        for (;; usleep(1000)) {
            if ((t = now()) - said > 10000 && t < due + 100000 && is_member) said = t, lineside_resume_after(p, i), lineside_alive(p);
            if (t >= due) break;
        }
        words[0] = i / topics + 1, words[1] = is_member ? due : t, words[2] = bytes, words[bytes / 8 - 1] = ~words[0];
        must(is_member ? lineside_publish_numbered(p, ids[i % topics], i + 1, words, bytes) : lineside_publish(p, ids[i % topics], words, bytes, 0));
        words[bytes / 8 - 1] = 0;
        if (now() - t > 100000) SAY("waited %ld", (now() - t) / 1000);
    }
    if (is_member) must(lineside_finish(p));
    SAY("closing %s", v[0]), must(lineside_publisher_close(p)), SAY("closed %s", v[0]);
}
static struct topic { char name[32]; long next, is_behind; } *find(lineside_text name) {
    static struct topic all[1 << 15];
    unsigned h = 0;
    for (size_t i = 0; i < name.size; i++) h = h * 131 + name.data[i];
    for (h = h * 2654435761u >> 17;; h++) {
        struct topic *t = all + h % (1 << 15);
        if (!*t->name) memcpy(t->name, name.data, name.size), t->next = 1;
        if (!memcmp(t->name, name.data, name.size) && !t->name[name.size]) return t;
    }
}
static void subscribe(char **v) {
    static const char *kinds[] = {"?", "M", "Loss", "NewEpoch", "Silent", "Back", "Closed", "NameConflict", "Behind", "Current", "Deaf", "Hearing",
        "Unicast", "OverBudget", "Multicast", "Blackout", "OtherFormat", "PathDown", "PathUp", "SpareLost", "SpareBack", "Disagreement", "Refused", "Retired"};
    long max_age = atol(v[1]) * 1000, got = 0, too_old = 0, lost = 0, worst = 0, said = 0, wrong = 0, losses = 0;
    struct topic *unnamed = find((lineside_text){">", 1});
    lineside_subscriber *s;
    uint64_t id;
    origin = atol(v[0]), must(lineside_subscriber_open(0, &s));
    for (v += 2; *v; v++) must(max_age ? lineside_subscribe_within(s, *v, max_age * 1000, &id) : lineside_subscribe(s, *v, 0, &id));
    for (;;) {
        lineside_event e;
        size_t count;
        long before = now(), head[3], tail;
        if (before - said > 100000) SAY("got %ld %ld %ld %ld", got, too_old, lost, worst / 1000), said = before, worst = 0;
        must(lineside_next(s, &e, 20000000, &count));
        if (!count) continue;
        struct topic *t = e.topic.size ? find(e.topic) : e.stream.size ? find(e.stream) : unnamed;
        if (e.epoch <= 8192 && (e.kind == LINESIDE_MESSAGE || (e.kind == LINESIDE_LOSS && (long)e.last_seq != -1))) {
            if (t == unnamed) continue;
            long others = e.epoch - 1 - atol(strrchr(t->name, '.') + 1);
            e.seq = (e.seq - 1 + others) / e.epoch + 1, e.last_seq = (e.last_seq + others) / e.epoch;
            if (e.kind == LINESIDE_LOSS && e.last_seq < e.seq) continue;
        }
#define CHECK(is_right, rule) if (!(is_right) && wrong++ < 50) SAY("WRONG " rule " %.*s %lu, expected %ld", T(e.topic), e.seq, t->next)
        if (e.kind == LINESIDE_MESSAGE) {
            memcpy(head, e.payload, 24), memcpy(&tail, e.payload + e.payload_size / 8 * 8 - 8, 8);
            long age = before - head[1];
            CHECK(e.seq == t->next, "order");
            CHECK(head[0] == e.seq && head[2] == e.payload_size && tail == ~head[0], "content");
            CHECK(!max_age || before - (long)e.published_ns / 1000 <= max_age + 1000, "max_age");
            CHECK(before - (long)e.published_ns / 1000 < 290000 || t->is_behind || unnamed->is_behind, "unwarned");
            t->next = e.seq + 1, got++, age = now() - head[1], worst = age > worst ? age : worst;
        } else if (e.kind == LINESIDE_LOSS) {
            if (e.cause != LINESIDE_CAUSE_TOO_OLD && losses++ < 50) SAY("Loss %.*s %lu %ld %u", T(e.stream), e.seq, (long)e.last_seq, e.cause);
            if ((long)e.last_seq == -1) continue;
            CHECK(e.seq == t->next, "notice");
            *(e.cause == LINESIDE_CAUSE_TOO_OLD ? &too_old : &lost) += e.last_seq + 1 - e.seq, t->next = e.last_seq + 1;
        } else {
            if (e.kind == LINESIDE_BEHIND || e.kind == LINESIDE_CURRENT) t->is_behind = e.kind == LINESIDE_BEHIND;
            SAY("%s %.*s %.*s %u %.*s", kinds[e.kind < 24 ? e.kind : 0], T(e.publisher), T(e.topic), e.cause, T(e.interface_name));
        }
    }
}
int main(int unused, char **v) {
    setlinebuf(stdout);
    (strcmp(v[1], "pub") ? subscribe : publish)(v + 2);
}
