/* A publisher or a desk for flood.py. Every byte of a message follows from its publisher, topic and number.
 *     flood pub INDEX SIZES BYTES_A_SECOND SECONDS [MEMBER]
 *     flood sub each|array|next PUBLISHERS STALL_MS MAX_AGE_MS SECONDS
 * A shared table has the time at which each publish had returned. */
#include <fcntl.h>
#include <lineside.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum { PUBLISHERS = 3, TOPICS = 3, MOST = 1 << 23, FEED = 2 };
#define MS 1000000LL
static volatile struct Table {
    int64_t sizes[PUBLISHERS], count[PUBLISHERS][TOPICS], after[PUBLISHERS][TOPICS][MOST];
} *table;

static int64_t now(void) {
    struct timespec t;
    clock_gettime(CLOCK_BOOTTIME, &t);
    return t.tv_sec * 1000000000LL + t.tv_nsec;
}

static void must(int status) {
    if (status) printf("failed: %s\n", lineside_last_error()), exit(1);
}

static uint64_t mix(uint64_t x) {
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9, x = (x ^ x >> 27) * 0x94d049bb133111eb;
    return x ^ x >> 31;
}

static size_t make(int p, int t, uint64_t seq, uint64_t *out) {
    uint64_t h = mix(seq * 16 + p * 4 + t), r = h >> 16;
    int kind = table->sizes[p] == 'm' ? (h % 2000 == 0 ? 'l' : h % 20 == 1 ? 'e' : h % 20 == 2 ? 't' : 's') : table->sizes[p];
    size_t size = kind == 't' ? r % 9 : kind == 's' ? 80 + r % 321 : kind == 'e' ? 1100 + r % 1500 : h % 7 ? r % 200000 : (1 << 20) - 19 - r % 3;
    for (size_t i = 0; i < (size + 7) / 8; i++) out[i] = h + i * 0x9e3779b97f4a7c15;
    return size;
}

static int publish(char **arguments) {
    int p = atoi(arguments[0]);
    const char *member = arguments[4];
    char name[32];
    uint32_t ids[TOPICS];
    lineside_publisher *it;
    table->sizes[p] = arguments[1][0], sprintf(name, "p%d", p);
    must(member ? lineside_publisher_open_member(0, name, member, 1, 500 * MS, &it) : lineside_publisher_open(0, name, &it));
    if (member) must(lineside_resume_after(it, 0));
    for (int t = 0; t < TOPICS; t++) sprintf(name, "h.%d.%d", p, t), must(lineside_declare(it, name, &ids[t]));
    static uint64_t pool[(4 << 20) / 8];
    uint64_t counts[TOPICS] = {0}, draws = 0;
    double rate = atof(arguments[2]), sent = 0;
    for (int64_t began = now(); sent < rate * atof(arguments[3]);) {
        if (sent > rate * (now() - began) / 1e9) {
            if (member && counts[0]) must(lineside_alive(it));
            usleep(2000);
            continue;
        }
        lineside_outgoing batch[300];
        size_t count = 0, used = 0, accepted, most = member ? 1 : 1 + mix(++draws) % 300;
        int topics[300];
        uint64_t seqs[300];
        for (; count < most && used < (2 << 20) / 8; count++) {
            uint64_t roll = mix(++draws) % 20;
            int t = topics[count] = member ? 0 : roll == 0 ? 2 : roll < 4;
            size_t size = make(p, t, seqs[count] = ++counts[t], pool + used);
            batch[count] = (lineside_outgoing){ids[t], pool + used, size}, used += (size + 7) / 8, sent += size + 40;
        }
        if (member) must(lineside_publish_numbered(it, ids[0], counts[0], pool, batch[0].payload_size));
        else if (count % 5) must(lineside_publish_batch(it, batch, count, &accepted)), must(accepted != count);
        else for (size_t i = 0; i < count; i++) must(lineside_publish(it, batch[i].topic_id, batch[i].payload, batch[i].payload_size, 0));
        int64_t after = member ? 0 : now();
        for (size_t i = 0; i < count; i++) table->after[p][topics[i]][seqs[i]] = after;
        memset(pool, 0, used * 8);
    }
    for (int t = 0; t < TOPICS; t++) table->count[p][t] = counts[t];
    if (member) must(lineside_finish(it));
    return must(lineside_publisher_close(it)), 0;
}

static struct {
    lineside_subscriber *it;
    int64_t stall, max_age, asked_at, stall_at, worst_age;
    uint64_t last[PUBLISHERS][TOPICS], got, lost, too_old, open, wrong, closed;
    char behind[PUBLISHERS][TOPICS];
} desk;

#define WRONG(...) (desk.wrong++ < 4 && (printf("wrong: h.%d.%d #%lu ", p, t, e->seq), printf(__VA_ARGS__), puts("")))

/* The library can have judged the event no earlier than `asked_at`. */
static void judge(const lineside_event *e) {
    lineside_text name = e->kind == LINESIDE_LOSS ? e->stream : e->topic;
    desk.closed += e->kind == LINESIDE_CLOSED, desk.open += e->kind == LINESIDE_LOSS && e->last_seq == UINT64_MAX;
    if (name.size != 5) return;
    int p = name.data[2] - '0', t = name.data[4] - '0';
    uint64_t *last = &desk.last[p][t];
    if (e->kind == LINESIDE_BEHIND || e->kind == LINESIDE_CURRENT) desk.behind[p][t] = e->kind == LINESIDE_BEHIND;
    if (e->kind == LINESIDE_LOSS && e->last_seq != UINT64_MAX) {
        if (e->seq != *last + 1) WRONG("is a loss after #%lu", *last);
        *(e->cause == LINESIDE_CAUSE_TOO_OLD ? &desk.too_old : &desk.lost) += e->last_seq - *last, *last = e->last_seq;
    }
    if (e->kind != LINESIDE_MESSAGE) return;
    if (e->seq != *last + 1) WRONG("follows #%lu", *last);
    *last = e->seq, desk.got++;
    int64_t after = table->after[p][t][e->seq], age = after ? desk.asked_at - after : 0;
    if (after && e->published_ns > after) WRONG("is too young by %ld us", (e->published_ns - after) / 1000);
    if (age > 255 * MS && !desk.behind[p][t]) WRONG("is %ld ms old with no Behind", age / MS);
    if (desk.max_age && age > desk.max_age) WRONG("is %ld us past max_age", (age - desk.max_age) / 1000);
    if (age > desk.worst_age) desk.worst_age = age;
    if (desk.stall && now() > desk.stall_at) usleep(desk.stall / 1000), desk.stall_at = now() + 700 * MS + mix(desk.got) % (900 * MS);
    static uint64_t expected[(1 << 20) / 8];
    if (make(p, t, e->seq, expected) != e->payload_size || memcmp(expected, e->payload, e->payload_size)) WRONG("is altered");
}

static void handle(void *context, const lineside_event *e) {
    lineside_freshness freshness;
    if (desk.got % 1000 == 0) must(lineside_topic_freshness(desk.it, ">", &freshness, 0));
    judge(e), desk.asked_at = now();
}

static int subscribe(char **arguments) {
    desk.stall = atoi(arguments[2]) * MS, desk.max_age = atoi(arguments[3]) * MS, desk.stall_at = now() + 3000 * MS;
    must(lineside_subscriber_open(0, &desk.it));
    must(desk.max_age ? lineside_subscribe_within(desk.it, ">", desk.max_age, 0) : lineside_subscribe(desk.it, ">", 0, 0));
    printf("ready\n"), fflush(stdout);
    int publishers = atoi(arguments[1]);
    for (int64_t end = now() + atoi(arguments[4]) * 1000 * MS; desk.closed < publishers && now() < end;) {
        lineside_event events[256];
        size_t count = 0;
        desk.asked_at = now();
        if (arguments[0][0] == 'e') must(lineside_poll_each(desk.it, handle, 0, 50 * MS, 0));
        else must(lineside_poll(desk.it, events, arguments[0][0] == 'a' ? 256 : 1, 50 * MS, &count));
        for (size_t i = 0; i < count; i++) judge(&events[i]);
    }
    for (int p = 0; p < publishers; p++)
        for (int t = 0; t < TOPICS; t++)
            if (desk.last[p][t] != table->count[p][t])
                printf("%s: h.%d.%d ends at %lu of %lu\n", desk.open ? "open" : "wrong", p, t, desk.last[p][t], table->count[p][t]);
    printf("got %lu lost %lu too_old %lu open %lu closed %lu worst_ms %ld\n", desk.got, desk.lost, desk.too_old, desk.open, desk.closed, desk.worst_age / MS);
    return 0;
}

int main(int count, char **arguments) {
    int file = open("table", O_RDWR | O_CREAT, 0600);
    if (ftruncate(file, sizeof *table)) return 2;
    table = mmap(0, sizeof *table, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    return (arguments[1][0] == 'p' ? publish : subscribe)(arguments + 2);
}
