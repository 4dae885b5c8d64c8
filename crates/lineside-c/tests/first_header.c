/* A program for the first header, which must go on working. It is built against today's header, and then with
 * ALREADY_BUILT as the first header would have built it. */
#include <assert.h>
#include <stddef.h>
#include <stdint.h>
#include <stdio.h>
#include <unistd.h>

#ifdef ALREADY_BUILT
struct text {
    const char *data;
    size_t size;
};

typedef struct {
    int kind, cause;
    struct text publisher;
    uint64_t epoch;
    struct text stream;
    uint64_t seq, last_seq;
    struct text topic;
    uint32_t topic_id;
    const uint8_t *payload;
    size_t payload_size;
} lineside_event;

typedef struct lineside_subscriber lineside_subscriber;
typedef struct lineside_publisher lineside_publisher;
int lineside_subscriber_open(const void *config, lineside_subscriber **subscriber);
int lineside_subscribe(lineside_subscriber *subscriber, const char *pattern, uint64_t rewind_ns, uint64_t *id);
int lineside_poll(lineside_subscriber *subscriber, lineside_event *into, size_t capacity, int64_t timeout_ns, size_t *count);
int lineside_publisher_open(const void *config, const char *name, lineside_publisher **publisher);
int lineside_declare(lineside_publisher *publisher, const char *topic, uint32_t *id);
int lineside_publish(lineside_publisher *publisher, uint32_t id, const void *payload, size_t size, uint64_t *seq);
#else
#include <lineside.h>
#ifdef LINESIDE_BEHIND
#error "a program could wait for a kind that it will never get"
#endif
#endif

int main(void) {
    lineside_subscriber *subscriber;
    lineside_publisher *publisher;
    lineside_event events[5] = {[4].kind = 99};
    size_t count;
    uint32_t id;
    alarm(60);
    assert(!lineside_subscriber_open(NULL, &subscriber) && !lineside_subscribe(subscriber, "a", 0, NULL));
    /* This is long enough for a newer program to be told that it is deaf. */
    assert(!lineside_poll(subscriber, events, 4, 1000000000, &count) && count == 0);

    assert(!lineside_publisher_open(NULL, "old", &publisher) && !lineside_declare(publisher, "a", &id));
    for (uint8_t seq = 1; seq <= 100; seq++) assert(!lineside_publish(publisher, id, &seq, 1, NULL));
    for (uint64_t seq = 0; seq < 100;) {
        assert(!lineside_poll(subscriber, events, 4, -1, &count) && count > 0 && events[4].kind == 99);
        for (const lineside_event *it = events; it < events + count; it++) {
            assert(it->kind >= 1 && it->kind <= 7 && it->publisher.size == 3);
            assert(it->kind != 1 || (it->seq == ++seq && it->payload_size == 1 && *it->payload == seq));
        }
    }
    printf("C API: a program for the first header still works\n");
}
