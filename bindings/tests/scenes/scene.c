/* C's part in tests/scenes.rs, which describes it. */
#include <lineside.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define OK(call) ((call) == LINESIDE_OK ? (void)0 : (fprintf(stderr, "%s\n", lineside_last_error()), exit(1)))

static volatile sig_atomic_t must_stop;
static uint32_t topic;

static void stop(int number) { must_stop = number; }

static void take(uint64_t seq, const uint8_t *bytes, size_t size) {
    printf("item %" PRIu64 " %zu\n", seq, size);
    if (*bytes == 'p') getchar();
}

static void *publish(void *publisher) {
    for (int sent = 0; sent < 250; sent++) OK(lineside_publish(publisher, topic, "-", 1, NULL));
    return NULL;
}

static void feed(void) {
    lineside_publisher *publisher;
    pthread_t threads[4];
    OK(lineside_publisher_open(NULL, "feed", &publisher));
    OK(lineside_declare(publisher, "scene", &topic));
    for (int at = 0; at < 4; at++) pthread_create(&threads[at], NULL, publish, publisher);
    for (int at = 0; at < 4; at++) pthread_join(threads[at], NULL);
    lineside_publisher_close(publisher);
}

static void subscribe(int has_max_age) {
    lineside_subscriber *subscriber;
    lineside_event events[256];
    size_t count;
    OK(lineside_subscriber_open(NULL, &subscriber));
    if (has_max_age) OK(lineside_subscribe_within(subscriber, "scene", 500000000, NULL));
    else OK(lineside_subscribe(subscriber, "scene", 0, NULL));
    puts("ready");
    while (!must_stop) {
        OK(lineside_poll(subscriber, events, 256, -1, &count));
        for (const lineside_event *it = events; it < events + count; it++) {
            if (it->kind == LINESIDE_MESSAGE) take(it->seq, it->payload, it->payload_size);
            if (it->kind == LINESIDE_LOSS) printf("loss %" PRIu64 " %" PRIu64 "\n", it->seq, it->last_seq);
            if (it->kind == LINESIDE_BEHIND && it->topic.size > 1) puts("grey");
            if (it->kind == LINESIDE_CURRENT && it->topic.size > 1) puts("live");
        }
    }
    lineside_subscriber_close(subscriber);
}

static void show(void *context, const lineside_update *it) {
    (void)context;
    if (it->kind == LINESIDE_PUT) take(it->seq, it->value, it->value_size);
    if (it->kind == LINESIDE_SYNCED) puts("ready");
    if (it->kind == LINESIDE_STALE) puts("grey");
    if (it->kind == LINESIDE_FRESH) puts("live");
}

static void watch(void) {
    lineside_watcher *watcher;
    OK(lineside_watcher_open(NULL, &watcher));
    OK(lineside_watch(watcher, "scene", (const char *[]){"feed"}, 1, NULL));
    while (!must_stop) OK(lineside_watcher_poll(watcher, -1, show, NULL));
    lineside_watcher_close(watcher);
}

int main(int count, const char **arguments) {
    const char *role = arguments[count - 1];
    setlinebuf(stdout);
    signal(SIGTERM, stop);
    if (!strcmp(role, "feed")) feed();
    else if (!strcmp(role, "watcher")) watch();
    else subscribe(!strcmp(role, "max_age"));
    puts("closed");
}
