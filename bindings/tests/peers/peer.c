/* See peer.rs. */

#include <inttypes.h>
#include <lineside.h>
#include <stdio.h>
#include <stdlib.h>

#define TEXT(text) (int)(text).size, (text).data

static void check(lineside_status status) {
    if (status != LINESIDE_OK) {
        fprintf(stderr, "%s\n", lineside_last_error());
        exit(1);
    }
}

static void publish(const char *name) {
    lineside_publisher *publisher;
    uint32_t topics[2];
    uint64_t epoch;
    check(lineside_publisher_open(NULL, name, &publisher));
    check(lineside_declare_stream(publisher, "yard", (const char *[]){"yard.up", "yard.down"}, 2, topics));
    check(lineside_publisher_epoch(publisher, &epoch));
    printf("%" LINESIDE_PRI_EPOCH "\n", epoch);

    char *line = NULL;
    size_t capacity = 0;
    for (ssize_t length, count = 0; (length = getline(&line, &capacity, stdin)) > 0; count++) {
        size_t size = length / 2;
        for (size_t at = 0; at < size; at++)
            line[at] = (char)strtol((char[]){line[2 * at], line[2 * at + 1], 0}, NULL, 16);
        check(lineside_publish(publisher, topics[count % 2], line, size, NULL));
    }
    free(line);
    lineside_publisher_close(publisher);
}

static void show(const lineside_event *event) {
    static const char *const notices[] = {
        [LINESIDE_NEW_EPOCH] = "NewEpoch", [LINESIDE_SILENT] = "Silent",              [LINESIDE_BACK] = "Back",
        [LINESIDE_CLOSED] = "Closed",      [LINESIDE_NAME_CONFLICT] = "NameConflict",
    };
    printf("%.*s %" LINESIDE_PRI_EPOCH " ", TEXT(event->publisher), event->epoch);
    if (event->kind == LINESIDE_MESSAGE) {
        printf("message %.*s %" PRIu64 " %.*s ", TEXT(event->stream), event->seq, TEXT(event->topic));
        for (size_t at = 0; at < event->payload_size; at++) printf("%02x", event->payload[at]);
    } else if (event->kind == LINESIDE_LOSS) {
        printf("loss %.*s %" PRIu64 " ", TEXT(event->stream), event->seq);
        event->last_seq == UINT64_MAX ? printf("open") : printf("%" PRIu64, event->last_seq);
        printf(event->cause == LINESIDE_CAUSE_EXPIRED ? " expired" : " publisher_gone");
    } else {
        printf("%s", notices[event->kind]);
    }
    printf("\n");
}

static void subscribe(void) {
    lineside_subscriber *subscriber;
    check(lineside_subscriber_open(NULL, &subscriber));
    check(lineside_subscribe(subscriber, "yard.*", 0, NULL));
    printf("ready\n");
    for (;;) {
        lineside_event events[64];
        size_t count;
        check(lineside_poll(subscriber, events, 64, -1, &count));
        for (size_t index = 0; index < count; index++) show(&events[index]);
    }
}

int main(int count, char **arguments) {
    setvbuf(stdout, NULL, _IOLBF, 0);
    count > 2 ? publish(arguments[2]) : subscribe();
}
