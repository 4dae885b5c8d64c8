/* The C API as a C program sees it. `make test-c` runs this in a network namespace of its own. */
#include <lineside.h>
#include <poll.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static int checks;

#define CHECK(condition) \
    (checks++, (condition) ? (void)0 \
                           : (fprintf(stderr, "line %d: %s\n%s\n", __LINE__, #condition, lineside_last_error()), exit(1)))
#define OK(call) CHECK((call) == LINESIDE_OK)
/* Ends a test that hangs. Each has a minute of its own, so the limit does not tighten as tests are added. */
#define RUN(test) (alarm(60), test)
#define REFUSED(call) CHECK((call) == LINESIDE_BAD_ARGUMENT)

static int is(lineside_text text, const char *expected) {
    return text.size == strlen(expected) && !memcmp(text.data, expected, text.size);
}

/* Waits as a foreign event loop would. */
static lineside_event any_event(lineside_subscriber *subscriber) {
    struct pollfd watched = {.events = POLLIN};
    lineside_event event;
    size_t count = 0;
    OK(lineside_subscriber_fd(subscriber, &watched.fd));
    while (!count)
        if (poll(&watched, 1, -1) != 1 || lineside_poll(subscriber, &event, 1, 0, &count)) CHECK(0);
    return event;
}

/* Skips the kinds that depend on how busy the machine is. */
static lineside_event next_event(lineside_subscriber *subscriber) {
    for (;;) {
        lineside_event event = any_event(subscriber);
        if (event.kind != LINESIDE_SILENT && event.kind != LINESIDE_BACK && event.kind < LINESIDE_BEHIND) return event;
    }
}

#include "history.h"
#include "reentry.h"

static void null_handles_are_refused(void) {
    lineside_publisher *publisher;
    lineside_event event;
    size_t count;
    uint64_t epoch;
    uint32_t id;
    int fd;
    const char *topic = "a";
    REFUSED(lineside_config_load(NULL, NULL));
    REFUSED(lineside_config_set(NULL, "ttl", "1"));
    REFUSED(lineside_publisher_open(NULL, "name", NULL));
    REFUSED(lineside_publisher_open(NULL, NULL, &publisher));
    CHECK(!publisher && strstr(lineside_last_error(), "`name` is NULL"));
    REFUSED(lineside_declare(NULL, "a", &id));
    REFUSED(lineside_declare_stream(NULL, "s", &topic, 1, &id));
    REFUSED(lineside_publish(NULL, 0, "x", 1, NULL));
    REFUSED(lineside_publish_batch(NULL, NULL, 0, NULL));
    REFUSED(lineside_flush(NULL));
    REFUSED(lineside_reserve(NULL, 1));
    REFUSED(lineside_publisher_epoch(NULL, &epoch));
    REFUSED(lineside_publisher_counters(NULL, NULL, 0, &count));
    REFUSED(lineside_subscriber_open(NULL, NULL));
    REFUSED(lineside_subscribe(NULL, "a", 0, NULL));
    REFUSED(lineside_unsubscribe(NULL, 0));
    REFUSED(lineside_poll(NULL, &event, 1, 0, &count));
    REFUSED(lineside_topic_freshness(NULL, "a", &(lineside_freshness){0}, NULL));
    CHECK(lineside_age_ns(NULL) == 0 && !strcmp(lineside_kind_name(12345), "unknown"));
    REFUSED(lineside_subscriber_fd(NULL, &fd));
    REFUSED(lineside_subscriber_counters(NULL, NULL, 0, &count));
    lineside_config_free(NULL);
    lineside_publisher_close(NULL);
    lineside_subscriber_close(NULL);
}

static void bad_arguments_are_refused(lineside_publisher *publisher, lineside_subscriber *subscriber) {
    lineside_event event;
    size_t count;
    uint32_t id;
    const char *no_topic = NULL;
    REFUSED(lineside_declare(publisher, NULL, &id));
    REFUSED(lineside_declare(publisher, "a", NULL));
    REFUSED(lineside_declare(publisher, "a..b", &id));
    REFUSED(lineside_declare(publisher, "\xff", &id));
    REFUSED(lineside_declare_stream(publisher, "s", &no_topic, 1, &id));
    REFUSED(lineside_publish(publisher, 0, NULL, 1, NULL));
    REFUSED(lineside_publish(publisher, 0, "x", SIZE_MAX, NULL));
    REFUSED(lineside_publish(publisher, 12345, "x", 1, NULL));
    REFUSED(lineside_publish_batch(publisher, NULL, 1, NULL));
    REFUSED(lineside_subscribe(subscriber, NULL, 0, NULL));
    REFUSED(lineside_subscribe(subscriber, "a.>.b", 0, NULL));
    REFUSED(lineside_unsubscribe(subscriber, 12345));
    REFUSED(lineside_poll(subscriber, NULL, 1, 0, &count));
    REFUSED(lineside_poll(subscriber, &event, 0, 0, &count));
    REFUSED(lineside_poll(subscriber, &event, 1, 0, NULL));
    REFUSED(lineside_poll(subscriber, &event, SIZE_MAX, 0, &count));
    REFUSED(lineside_poll_sized(subscriber, &event, 8, UINT32_MAX, 1, 0, &count));
    REFUSED(lineside_topic_freshness(subscriber, NULL, &(lineside_freshness){0}, NULL));
    REFUSED(lineside_topic_freshness(subscriber, "a*", &(lineside_freshness){0}, NULL));
    REFUSED(lineside_topic_freshness(subscriber, "a", NULL, NULL));
}

static void messages_arrive_in_order(lineside_publisher *publisher, lineside_subscriber *subscriber) {
    static char large[LINESIDE_MAX_MESSAGE_BYTES + 1];
    const char *topics[] = {"points.1", "points.2"};
    uint32_t ids[2];
    uint64_t epoch, seq;
    size_t accepted;
    memset(large, 'x', sizeof large);
    OK(lineside_reserve(publisher, 4 << 20));
    OK(lineside_subscribe(subscriber, "points.*", 0, NULL));
    OK(lineside_declare_stream(publisher, "route", topics, 2, ids));
    OK(lineside_publisher_epoch(publisher, &epoch));

    lineside_outgoing batch[] = {{ids[0], "normal", 6}, {ids[1], NULL, 0}, {ids[0], large, sizeof large}};
    CHECK(lineside_publish_batch(publisher, batch, 3, &accepted) == LINESIDE_TOO_LARGE && accepted == 2);
    OK(lineside_publish(publisher, ids[0], large, sizeof large - 1, &seq));
    CHECK(seq == 3);
    OK(lineside_flush(publisher));

    lineside_event event = next_event(subscriber);
    CHECK(event.kind == LINESIDE_NEW_EPOCH && event.epoch == epoch && is(event.publisher, "interlocking"));
    event = next_event(subscriber);
    CHECK(event.kind == LINESIDE_MESSAGE && event.seq == 1 && is(event.topic, "points.1") && is(event.stream, "route"));
    CHECK(event.payload_size == 6 && !memcmp(event.payload, "normal", 6));
    event = next_event(subscriber);
    CHECK(event.seq == 2 && event.topic_id == ids[1] && event.payload && event.payload_size == 0);
    event = next_event(subscriber);
    CHECK(event.seq == 3 && event.payload_size == sizeof large - 1 && !memcmp(event.payload, large, sizeof large - 1));
}

static void ages_and_lags_grow_between_polls(lineside_publisher *publisher, lineside_subscriber *subscriber) {
    const uint64_t ms = 1000000;
    lineside_freshness freshness;
    uint64_t lag_ns;
    uint32_t id;
    OK(lineside_declare(publisher, "points.3", &id));
    OK(lineside_publish(publisher, id, "reverse", 7, NULL));
    usleep(50000);
    lineside_event message = next_event(subscriber);
    uint64_t age_ns = lineside_age_ns(&message);
    CHECK(age_ns >= 50 * ms && age_ns < 60000 * ms);
    /* This one waits unread. */
    OK(lineside_publish(publisher, id, "normal", 6, NULL));
    usleep(300000);
    CHECK(lineside_age_ns(&message) >= age_ns + 300 * ms);

    OK(lineside_topic_freshness(subscriber, "points.3", &freshness, &lag_ns));
    CHECK(freshness == LINESIDE_IS_BEHIND && lag_ns >= 300 * ms && lag_ns < 60000 * ms);
    CHECK(is(message.topic, "points.3") && !memcmp(message.payload, "reverse", 7));
    for (size_t count; freshness != LINESIDE_IS_CURRENT;)
        if (lineside_next(subscriber, &message, 10 * ms, &count) ||
            lineside_topic_freshness(subscriber, "points.*", &freshness, NULL))
            CHECK(0);
    OK(lineside_topic_freshness(subscriber, "no.such", &freshness, &lag_ns));
    CHECK(freshness == LINESIDE_IS_UNKNOWN && lag_ns == UINT64_MAX);
}

static int64_t monotonic_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000LL + now.tv_nsec;
}

static void next_tells_a_slow_program_it_is_behind_before_any_old_message(lineside_publisher *publisher,
                                                                          lineside_subscriber *subscriber) {
    const int64_t ms = 1000000;
    lineside_event event;
    size_t count;
    uint32_t id;
    int is_behind = 0;
    REFUSED(lineside_next(NULL, &event, 0, &count));
    REFUSED(lineside_next(subscriber, NULL, 0, &count));
    OK(lineside_declare(publisher, "points.5", &id));
    for (char sent = 1; sent <= 30; sent++) OK(lineside_publish(publisher, id, &sent, 1, NULL));
    for (uint64_t seq = 0; seq < 30 || is_behind;) {
        int64_t asked_at = monotonic_ns();
        OK(lineside_next(subscriber, &event, -1, &count));
        CHECK(count == 1);
        if (!is(event.topic, "points.5")) continue;
        if (event.kind == LINESIDE_BEHIND || event.kind == LINESIDE_CURRENT) is_behind = event.kind == LINESIDE_BEHIND;
        if (event.kind != LINESIDE_MESSAGE) continue;
        CHECK(event.seq == ++seq && event.payload_size == 1 && *(const uint8_t *)event.payload == seq);
        /* Its age when it was asked for, since this process may have been kept waiting since. */
        int64_t age_ns = (int64_t)lineside_age_ns(&event);
        CHECK(is_behind || age_ns - (monotonic_ns() - asked_at) <= 250 * ms);
        CHECK(is_behind || seq < 15);
        usleep(20000);
    }
    do {
        OK(lineside_next(subscriber, &event, 10 * ms, &count));
        CHECK(count == 0 || event.kind != LINESIDE_MESSAGE);
    } while (count);
}

struct handling {
    lineside_subscriber *subscriber;
    uint64_t seq, closes_at;
    int is_behind;
};

/* It is slow, and now and then calls on its own subscriber. */
static void handle_slowly(void *context, const lineside_event *event) {
    struct handling *it = context;
    lineside_freshness freshness;
    if (!is(event->topic, "points.6")) return;
    if (event->kind == LINESIDE_BEHIND || event->kind == LINESIDE_CURRENT) it->is_behind = event->kind == LINESIDE_BEHIND;
    if (event->kind != LINESIDE_MESSAGE) return;
    if (it->seq % 4 == 1) OK(lineside_topic_freshness(it->subscriber, "points.6", &freshness, NULL));
    CHECK(event->seq == ++it->seq && event->payload_size == 1 && *(const uint8_t *)event->payload == it->seq);
    CHECK(it->is_behind || it->seq < 15);
    if (it->seq == 20) OK(lineside_subscribe(it->subscriber, "other", 0, NULL));
    if (it->seq == it->closes_at) lineside_subscriber_close(it->subscriber);
    usleep(20000);
}

static void a_handler_is_told_it_is_behind_and_may_call_on_its_subscriber_or_close_it(void) {
    struct handling it = {.closes_at = 25};
    lineside_config *config;
    lineside_publisher *publisher;
    size_t count = 1;
    uint32_t id;
    OK(lineside_subscriber_open(NULL, &it.subscriber));
    OK(lineside_subscribe(it.subscriber, "points.6", 0, NULL));
    REFUSED(lineside_poll_each(NULL, handle_slowly, &it, 0, &count));
    CHECK(count == 0);
    REFUSED(lineside_poll_each(it.subscriber, NULL, &it, 0, NULL));
    OK(lineside_config_load(NULL, &config));
    OK(lineside_config_set(config, "close_linger", "100ms"));
    OK(lineside_publisher_open(config, "handled", &publisher));
    lineside_config_free(config);
    OK(lineside_declare(publisher, "points.6", &id));
    for (char sent = 1; sent <= 30; sent++) OK(lineside_publish(publisher, id, &sent, 1, NULL));
    while (it.seq < it.closes_at) {
        OK(lineside_poll_each(it.subscriber, handle_slowly, &it, -1, &count));
        CHECK(count > 0);
    }
    CHECK(it.seq == it.closes_at);
    lineside_publisher_close(publisher);
}

/* A program built with a later header has longer events. What this library does not know of them reads as zero. */
static void events_may_be_longer(lineside_publisher *publisher, lineside_subscriber *subscriber) {
    struct {
        lineside_event event;
        uint64_t later;
    } events[4];
    uint32_t id;
    OK(lineside_declare(publisher, "points.4", &id));
    for (int sent = 0; sent < 20; sent++) OK(lineside_publish(publisher, id, NULL, 0, NULL));
    for (size_t seq = 0, count; seq < 20;) {
        memset(events, 0xff, sizeof events);
        OK(lineside_poll_sized(subscriber, &events->event, sizeof *events, UINT32_MAX, 4, -1, &count));
        for (size_t at = 0; at < count; at++)
            CHECK(!events[at].later && (events[at].event.kind != LINESIDE_MESSAGE || events[at].event.seq == ++seq));
    }
}

static void counters_have_names(lineside_subscriber *subscriber) {
    size_t count, found = 0;
    OK(lineside_subscriber_counters(subscriber, NULL, 0, &count));
    lineside_counter *counters = malloc(count * sizeof *counters);
    OK(lineside_subscriber_counters(subscriber, counters, count, &count));
    for (size_t i = 0; i < count; i++) found += is(counters[i].name, "socket_datagrams_received") && counters[i].value;
    CHECK(found == 1);
    free(counters);
}

static void note_loopback_warning(void *seen, const char *warning) { *(int *)seen |= !!strstr(warning, "no network"); }

static void count_disputed(void *count, const lineside_entry *entry) { *(int *)count += entry->is_disputed && !entry->is_live; }

static void a_publisher_refuses_a_topic_outside_its_scope(void) {
    lineside_config *config;
    lineside_publisher *publisher;
    uint32_t topic;
    OK(lineside_config_load(NULL, &config));
    OK(lineside_config_set(config, "close_linger", "0s"));
    OK(lineside_config_set(config, "scope", "timetable.>,alarm"));
    OK(lineside_publisher_open(config, "timetable", &publisher));
    lineside_config_free(config);
    OK(lineside_declare(publisher, "timetable.today", &topic));
    REFUSED(lineside_declare(publisher, "signal.17", &topic));
    lineside_publisher_close(publisher);
}

static void a_stray_publisher_is_left_out_or_disputed(void) {
    const char *names[] = {"interlocking", "desk-17"}, *aspects[] = {"danger", "clear"};
    lineside_publisher *publishers[2];
    lineside_config *config;
    OK(lineside_config_load(NULL, &config));
    OK(lineside_config_set(config, "close_linger", "0s"));
    for (int i = 0; i < 2; i++) {
        uint32_t topic;
        OK(lineside_publisher_open(config, names[i], &publishers[i]));
        OK(lineside_declare_state(publishers[i], "shared.north", &topic));
        OK(lineside_put(publishers[i], topic, "N17", aspects[i], strlen(aspects[i]), NULL));
        OK(lineside_mark_complete(publishers[i]));
    }
    lineside_config_free(config);
    for (size_t named = 1; named <= 2; named++) {
        lineside_map *map;
        uint64_t watch;
        char value[8];
        size_t size;
        bool is_live = false;
        int disputed = 0;
        OK(lineside_map_open(NULL, &map));
        OK(lineside_map_watch(map, "shared.>", names, named, &watch));
        while (named == 1 ? !is_live : disputed != 2) {
            disputed = 0;
            lineside_map_get(map, "shared.north", "N17", value, sizeof value, &size, &is_live);
            lineside_map_entries(map, ">", count_disputed, &disputed);
            usleep(1000);
        }
        CHECK(named == 2 || (disputed == 0 && size == 6 && !memcmp(value, "danger", 6)));
        lineside_map_close(map);
    }
    for (int i = 0; i < 2; i++) lineside_publisher_close(publishers[i]);
}

static void state_refuses_what_it_cannot_do(void) {
    lineside_config *config;
    lineside_publisher *publisher;
    lineside_map *map;
    lineside_watch_status status;
    const char *expected[] = {"box", "dead-box"};
    char value[2000] = "clear";
    uint32_t topic;
    uint64_t watch;
    size_t size;
    bool is_live;
    OK(lineside_config_load(NULL, &config));
    OK(lineside_config_set(config, "state_bytes", "1KiB"));
    OK(lineside_config_set(config, "close_linger", "1s"));
    OK(lineside_publisher_open(config, "box", &publisher));
    lineside_config_free(config);
    OK(lineside_declare_state(publisher, "state.north", &topic));
    OK(lineside_put(publisher, topic, "N17", value, 5, NULL));
    CHECK(lineside_put(publisher, topic, "N17", value, sizeof value, NULL) == LINESIDE_STATE_FULL);
    REFUSED(lineside_put(publisher, topic, "", NULL, 0, NULL));
    REFUSED(lineside_delete(publisher, topic, NULL, NULL));
    REFUSED(lineside_publish(publisher, topic, "x", 1, NULL));
    OK(lineside_mark_complete(publisher));

    OK(lineside_map_open(NULL, &map));
    OK(lineside_map_watch(map, "state.>", expected, 1, &watch));
    OK(lineside_map_status(map, watch, -1, &status));
    CHECK(lineside_map_get(map, "state.north", "N17", value, 4, &size, &is_live) == LINESIDE_TOO_LARGE && size == 5);
    REFUSED(lineside_map_get(map, "state.*", "N17", value, 4, &size, &is_live));
    CHECK(lineside_map_get(map, "state.north", "N19", NULL, 0, &size, &is_live) == LINESIDE_NOT_FOUND);
    OK(lineside_map_unwatch(map, watch));
    REFUSED(lineside_map_status(map, watch, -1, &status));
    OK(lineside_map_watch(map, "state.>", expected, 2, &watch));
    OK(lineside_map_status(map, watch, 0, &status));
    CHECK(!status.is_complete && strstr(status.waiting_for, "dead-box"));
    REFUSED(lineside_map_watch(map, "state.>", NULL, 1, NULL));
    REFUSED(lineside_map_changes(map, 0, NULL, NULL));
    REFUSED(lineside_watcher_poll(NULL, 0, NULL, NULL));
    lineside_map_close(map);
    lineside_publisher_close(publisher);
}

static void a_publisher_that_cannot_keep_up_waits_or_says_so(void) {
    static char message[100000];
    lineside_config *config;
    lineside_publisher *publisher;
    lineside_status status;
    uint32_t topic, state;
    uint64_t seq = 0, next;
    OK(lineside_config_load(NULL, &config));
    OK(lineside_config_set(config, "max_rate", "4MB"));
    OK(lineside_publisher_open(config, "bulk", &publisher));
    lineside_config_free(config);
    OK(lineside_declare(publisher, "bulk.file", &topic));
    OK(lineside_declare_state(publisher, "bulk.state", &state));
    while (!(status = lineside_try_publish(publisher, topic, message, sizeof message, &seq))) CHECK(seq < 1000);
    CHECK(status == LINESIDE_BUSY);
    OK(lineside_publish(publisher, topic, message, sizeof message, &next));
    CHECK(next == seq + 1);
    while (!(status = lineside_try_put(publisher, state, "k", message, sizeof message, &seq))) CHECK(seq < 1000);
    CHECK(status == LINESIDE_BUSY);
    while ((status = lineside_try_delete(publisher, state, "k", NULL))) CHECK(status == LINESIDE_BUSY && !poll(NULL, 0, 1));
    OK(lineside_publisher_close(publisher));
}

static void a_forked_child_gets_errors_and_can_open_its_own_publisher(void) {
    lineside_publisher *publisher;
    uint32_t topic;
    int status;
    OK(lineside_publisher_open(NULL, "parent", &publisher));
    OK(lineside_declare(publisher, "fork.a", &topic));
    if (!fork()) {
        alarm(30);
        CHECK(lineside_publish(publisher, topic, "x", 1, NULL) == LINESIDE_SYSTEM_ERROR);
        CHECK(strstr(lineside_last_error(), "before a fork"));
        CHECK(lineside_flush(publisher) == LINESIDE_SYSTEM_ERROR);
        CHECK(lineside_publisher_close(publisher) == LINESIDE_SYSTEM_ERROR);
        OK(lineside_publisher_open(NULL, "child", &publisher));
        OK(lineside_declare(publisher, "fork.b", &topic));
        OK(lineside_publish(publisher, topic, "x", 1, NULL));
        /* No child can free what its parent's threads own, so it ends without a check for leaks. */
        CHECK(execlp("true", "true", (char *)NULL) != -1);
    }
    CHECK(wait(&status) > 0 && status == 0);
    OK(lineside_publish(publisher, topic, "x", 1, NULL));
    OK(lineside_publisher_close(publisher));
}

static void note_update_of_feed(void *seen, const lineside_update *update) {
    if (update->kind == LINESIDE_MEMBER_DIFFERS) CHECK(is(update->topic, "twin.state") && update->seq >= 1);
    if (update->kind == LINESIDE_OFFENDER) CHECK(is(update->publisher, "stray") && is(update->host, "127.0.0.1"));
    else if (update->kind >= LINESIDE_MEMBER_LOST) CHECK(is(update->publisher, "twin/a") || is(update->publisher, "twin/b"));
    *(unsigned *)seen |= 1u << update->kind;
}

static void await_update(lineside_watcher *watcher, unsigned kind) {
    for (unsigned seen = 0; !(seen & 1u << kind);) OK(lineside_watcher_poll(watcher, -1, note_update_of_feed, &seen));
}

static lineside_event await_event(lineside_subscriber *subscriber, unsigned kind) {
    for (;;) {
        lineside_event event = any_event(subscriber);
        if (event.kind == kind) return event;
        CHECK(event.kind != LINESIDE_MESSAGE && event.kind != LINESIDE_LOSS);
    }
}

static void members_are_merged_with_notices_of_their_differences_and_spares(void) {
    const char *names[] = {"a", "b"}, *feed = "twin";
    lineside_publisher *members[2];
    lineside_subscriber *subscriber;
    lineside_watcher *watcher;
    lineside_config *config;
    uint32_t news, state;
    uint64_t watch;
    OK(lineside_config_load(NULL, &config));
    OK(lineside_config_set(config, "close_linger", "0s"));
    OK(lineside_subscriber_open(NULL, &subscriber));
    OK(lineside_subscribe(subscriber, "twin.news", 0, NULL));
    REFUSED(lineside_publisher_open_member(config, feed, "a/b", 1, 1000000000, &members[0]));
    REFUSED(lineside_publisher_open_member(config, feed, NULL, 1, 1000000000, &members[0]));
    CHECK(lineside_publisher_open_member(config, feed, "a", 0, 1000000000, &members[0]) == LINESIDE_BAD_SETTING);
    /* This is how a program that was built before runs existed opens a member. */
    CHECK(lineside_publisher_open_as(config, feed, "a", 1000000000, &members[0]) == LINESIDE_BAD_SETTING);
    CHECK(members[0] == NULL && strstr(lineside_last_error(), "`run`"));
    REFUSED(lineside_alive(NULL));
    for (int i = 0; i < 2; i++) {
        OK(lineside_publisher_open_member(config, feed, names[i], 7, 600000000000, &members[i]));
        OK(lineside_declare(members[i], "twin.news", &news));
        OK(lineside_resume_after(members[i], 0));
        OK(lineside_alive(members[i]));
    }
    lineside_config_free(config);

    REFUSED(lineside_publish(members[0], news, "x", 1, NULL));
    /* A desk fetches no copy of what it has had. So it must have met b's topic, to compare what b publishes. */
    OK(lineside_publish_numbered(members[1], news, 1, "x", 1));
    REFUSED(lineside_publish_numbered(members[1], news, 1, "x", 1));
    lineside_event event = await_event(subscriber, LINESIDE_MESSAGE);
    CHECK(is(event.publisher, feed) && event.epoch == 7 && event.seq == 1 && event.payload_size == 1);
    OK(lineside_publish_numbered(members[0], news, 2, "x", 1));
    CHECK(await_event(subscriber, LINESIDE_MESSAGE).seq == 2);
    OK(lineside_try_publish_numbered(members[1], news, 2, "y", 1));
    event = await_event(subscriber, LINESIDE_DISAGREEMENT);
    CHECK(is(event.publisher, "twin/b") && is(event.topic, "twin.news") && event.seq == 2);
    for (int i = 0; i < 2; i++) OK(lineside_publish_numbered(members[i], news, 4, "z", 1));
    event = await_event(subscriber, LINESIDE_LOSS);
    CHECK(event.cause == LINESIDE_CAUSE_NO_MEMBER && event.seq == 3);
    CHECK(await_event(subscriber, LINESIDE_MESSAGE).seq == 4);

    for (int i = 0; i < 2; i++) {
        OK(lineside_declare_state(members[i], "twin.state", &state));
        OK(lineside_put_numbered(members[i], state, 4, "N17", names[i], 1));
        REFUSED(lineside_put_numbered(members[i], state, 5, "N18", "x", 1));
        OK(lineside_mark_complete(members[i]));
        OK(lineside_try_put_numbered(members[i], state, 5, "N19", "x", 1));
        OK(lineside_delete_numbered(members[i], state, 6, "N19"));
        REFUSED(lineside_try_delete_numbered(members[i], state, 9, "N21"));
        OK(lineside_skip_to(members[i], 8));
        OK(lineside_try_delete_numbered(members[i], state, 9, "N21"));
        REFUSED(lineside_retire(members[i], news));
        OK(lineside_retire_numbered(members[i], news, 10));
        OK(lineside_alive(members[i]));
    }
    event = await_event(subscriber, LINESIDE_RETIRED);
    CHECK(is(event.topic, "twin.news") && event.seq == 10);

    OK(lineside_watcher_open(NULL, &watcher));
    OK(lineside_watch(watcher, "twin.state", &feed, 1, &watch));
    await_update(watcher, LINESIDE_MEMBER_DIFFERS);
    OK(lineside_source_gone(members[1]));
    await_update(watcher, LINESIDE_MEMBER_LOST);
    while (!is(await_event(subscriber, LINESIDE_SPARE_LOST).publisher, "twin/b")) continue;
    OK(lineside_alive(members[1]));
    await_update(watcher, LINESIDE_MEMBER_BACK);
    while (!is(await_event(subscriber, LINESIDE_SPARE_BACK).publisher, "twin/b")) continue;
    OK(lineside_finish(members[0]));
    CHECK(is(await_event(subscriber, LINESIDE_CLOSED).publisher, feed));
    lineside_watcher_close(watcher);
    lineside_subscriber_close(subscriber);
    for (int i = 0; i < 2; i++) lineside_publisher_close(members[i]);
}

static void a_refused_topic_and_a_message_over_max_age_are_notices(void) {
    lineside_config *config;
    lineside_publisher *publisher;
    lineside_subscriber *subscriber;
    lineside_watcher *watcher;
    uint32_t news, state;
    char path[] = "/tmp/lineside-list-XXXXXX";
    CHECK(dprintf(mkstemp(path), "rules = [{ pattern = 'listed.state', names = [] }]") > 0);
    OK(lineside_config_load(NULL, &config));
    OK(lineside_config_set(config, "publishers_file", path));
    OK(lineside_config_set(config, "close_linger", "10ms"));
    OK(lineside_subscriber_open(config, &subscriber));
    OK(lineside_watcher_open(config, &watcher));
    REFUSED(lineside_subscribe_within(NULL, "listed.>", 50000000, NULL));
    CHECK(lineside_subscribe_within(subscriber, "listed.>", 0, NULL) == LINESIDE_BAD_SETTING);
    OK(lineside_subscribe_within(subscriber, "listed.>", 50000000, NULL));
    OK(lineside_watch(watcher, "listed.>", NULL, 0, NULL));
    OK(lineside_publisher_open(config, "stray", &publisher));
    lineside_config_free(config);

    OK(lineside_declare_state(publisher, "listed.state", &state));
    lineside_event event = await_event(subscriber, LINESIDE_REFUSED);
    CHECK(is(event.publisher, "stray") && is(event.host, "127.0.0.1") && is(event.topic, "listed.state"));
    await_update(watcher, LINESIDE_OFFENDER);
    OK(lineside_declare(publisher, "listed.news", &news));
    OK(lineside_publish(publisher, news, "x", 1, NULL));
    OK(lineside_flush(publisher));
    usleep(200000);
    event = await_event(subscriber, LINESIDE_LOSS);
    CHECK(event.cause == LINESIDE_CAUSE_TOO_OLD && event.seq == 1 && event.last_seq == 1);
    lineside_watcher_close(watcher);
    lineside_subscriber_close(subscriber);
    lineside_publisher_close(publisher);
    unlink(path);
}

static void a_close_gives_the_desks_receipt(void) {
    lineside_config *config;
    lineside_publisher *publisher;
    lineside_subscriber *subscriber;
    lineside_receipt receipt = {7, 7, 7};
    uint32_t topic;
    OK(lineside_publisher_close_with_receipt(NULL, &receipt));
    CHECK(receipt.confirmed == 0 && receipt.lost == 0 && receipt.unheard == 0);
    OK(lineside_config_load(NULL, &config));
    OK(lineside_config_set(config, "close_linger", "3s"));
    OK(lineside_subscriber_open(config, &subscriber));
    OK(lineside_subscribe(subscriber, "orders", 0, NULL));
    OK(lineside_publisher_open(config, "office", &publisher));
    lineside_config_free(config);
    OK(lineside_declare(publisher, "orders", &topic));
    OK(lineside_publish(publisher, topic, "x", 1, NULL));
    await_event(subscriber, LINESIDE_MESSAGE);
    OK(lineside_publisher_close_with_receipt(publisher, &receipt));
    CHECK(receipt.confirmed == 1 && receipt.lost == 0 && receipt.unheard == 0);
    lineside_subscriber_close(subscriber);
}

static void a_retired_topic_ends_after_its_last_message(lineside_publisher *publisher, lineside_subscriber *subscriber) {
    uint32_t train;
    REFUSED(lineside_retire(NULL, 0));
    OK(lineside_subscribe(subscriber, "train.>", 0, NULL));
    OK(lineside_declare(publisher, "train.1A01", &train));
    OK(lineside_publish(publisher, train, "arrived", 7, NULL));
    OK(lineside_retire(publisher, train));
    REFUSED(lineside_publish(publisher, train, "x", 1, NULL));
    REFUSED(lineside_retire(publisher, train));
    CHECK(await_event(subscriber, LINESIDE_MESSAGE).topic_id == train);
    lineside_event event = await_event(subscriber, LINESIDE_RETIRED);
    CHECK(is(event.topic, "train.1A01") && event.topic_id == train);
}

static atomic_int warnings;

static void stay_in_the_first_warning(void *context, const char *warning) {
    (void)context, (void)warning;
    for (warnings++; warnings == 1;) usleep(1000);
}

/* It warns that there is no network. */
static void *open_and_close(void *unused) {
    lineside_subscriber *subscriber;
    lineside_subscriber_open(NULL, &subscriber);
    lineside_subscriber_close(subscriber);
    return unused;
}

static void a_child_that_is_forked_during_a_warning_gets_its_own(void) {
    pthread_t opener;
    int status;
    lineside_on_warning(stay_in_the_first_warning, NULL);
    pthread_create(&opener, NULL, open_and_close, NULL);
    while (!warnings) usleep(1000);
    pid_t child = fork();
    /* The child cannot reach what the other thread holds. At an exit, Valgrind would call that a leak. */
    if (!child) alarm(20), open_and_close(NULL), execlp(warnings < 2 ? "false" : "true", "child", NULL), _exit(1);
    CHECK(waitpid(child, &status, 0) == child && status == 0);
    warnings++;
    pthread_join(opener, NULL);
    lineside_on_warning(NULL, NULL);
}

#include "requests.h"

int main(void) {
    lineside_config *config;
    lineside_publisher *publisher;
    lineside_subscriber *subscriber;
    int warned = 0;
    RUN(null_handles_are_refused());

    CHECK(lineside_config_load("/no/such/file", &config) == LINESIDE_BAD_SETTING && !config);
    OK(lineside_config_load(NULL, &config));
    CHECK(lineside_config_set(config, "windw", "1s") == LINESIDE_BAD_SETTING);
    OK(lineside_config_set(config, "close_linger", "1s"));
    lineside_on_warning(note_loopback_warning, &warned);
    OK(lineside_subscriber_open(NULL, &subscriber));
    OK(lineside_publisher_open(config, "interlocking", &publisher));
    lineside_config_free(config);
    lineside_on_warning(NULL, NULL);
    CHECK(warned);

    RUN(bad_arguments_are_refused(publisher, subscriber));
    RUN(messages_arrive_in_order(publisher, subscriber));
    RUN(ages_and_lags_grow_between_polls(publisher, subscriber));
    RUN(next_tells_a_slow_program_it_is_behind_before_any_old_message(publisher, subscriber));
    RUN(events_may_be_longer(publisher, subscriber));
    RUN(counters_have_names(subscriber));
    RUN(a_retired_topic_ends_after_its_last_message(publisher, subscriber));
    lineside_publisher_close(publisher);
    CHECK(next_event(subscriber).kind == LINESIDE_CLOSED);
    lineside_subscriber_close(subscriber);
    RUN(a_handler_is_told_it_is_behind_and_may_call_on_its_subscriber_or_close_it());
    RUN(a_handler_that_polls_again_gets_everything_once_and_in_order());
    RUN(state_refuses_what_it_cannot_do());
    RUN(a_publisher_refuses_a_topic_outside_its_scope());
    RUN(a_stray_publisher_is_left_out_or_disputed());
    RUN(members_are_merged_with_notices_of_their_differences_and_spares());
    RUN(a_durable_subscriber_goes_on_from_its_bookmark());
    RUN(a_refused_topic_and_a_message_over_max_age_are_notices());
    RUN(a_close_gives_the_desks_receipt());
    RUN(a_request_gets_each_kind_of_answer());
    RUN(a_publisher_that_cannot_keep_up_waits_or_says_so());
    RUN(a_forked_child_gets_errors_and_can_open_its_own_publisher());
    RUN(a_child_that_is_forked_during_a_warning_gets_its_own());
    printf("C API %s: %d checks passed\n", lineside_version(), checks);
}
