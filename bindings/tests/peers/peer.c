/* See peer.rs. */

#include <inttypes.h>
#include <lineside.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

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
    check(lineside_publisher_close(publisher));
}

static void show(const lineside_event *event) {
    static const char *const causes[] = {"none", "expired", "publisher_gone", "no_publisher", "other_key", "overtaken", "inbound", "outbound", "lag"};
    const char *delay_ms = getenv("PEER_DELAY_MS");
    if (event->publisher.size)
        printf("%.*s %" LINESIDE_PRI_EPOCH " ", TEXT(event->publisher), event->epoch);
    else
        printf("- ");
    switch (event->kind) {
    case LINESIDE_MESSAGE:
        printf("message %.*s %" PRIu64 " %.*s ", TEXT(event->stream), event->seq, TEXT(event->topic));
        for (size_t at = 0; at < event->payload_size; at++) printf("%02x", event->payload[at]);
        if (delay_ms) {
            usleep(1000 * atoi(delay_ms));
            printf(" %" PRIu64, lineside_age_ns(event) / 1000000);
        }
        break;
    case LINESIDE_LOSS:
        printf("loss %.*s %" PRIu64 " ", TEXT(event->stream), event->seq);
        event->last_seq == UINT64_MAX ? printf("open") : printf("%" PRIu64, event->last_seq);
        printf(" %s", causes[event->cause]);
        if (event->topic.size) printf(" %.*s", TEXT(event->topic));
        break;
    case LINESIDE_NEW_EPOCH: printf("NewEpoch"); break;
    case LINESIDE_SILENT: printf("Silent"); break;
    case LINESIDE_BACK: printf("Back"); break;
    case LINESIDE_CLOSED: printf("Closed"); break;
    case LINESIDE_NAME_CONFLICT: printf("NameConflict"); break;
    case LINESIDE_OTHER_FORMAT: printf("OtherFormat"); break;
    case LINESIDE_UNICAST: printf("Unicast"); break;
    case LINESIDE_OVER_BUDGET: printf("OverBudget"); break;
    case LINESIDE_MULTICAST: printf("Multicast"); break;
    case LINESIDE_BEHIND: printf("Behind %.*s %" PRIu64, TEXT(event->topic), event->lag_ns / 1000000); break;
    case LINESIDE_CURRENT: printf("Current %.*s", TEXT(event->topic)); break;
    case LINESIDE_DEAF: printf("Deaf %s", causes[event->cause]); break;
    case LINESIDE_PATH_DOWN: printf("PathDown %.*s %s", TEXT(event->interface_name), causes[event->cause]); break;
    case LINESIDE_PATH_UP: printf("PathUp %.*s", TEXT(event->interface_name)); break;
    case LINESIDE_HEARING: printf("Hearing"); break;
    case LINESIDE_BLACKOUT: printf("Blackout %" PRIu64, event->lag_ns / 1000000); break;
    }
    printf("\n");
}

static void subscribe(void) {
    lineside_subscriber *subscriber;
    check(lineside_subscriber_open(NULL, &subscriber));
    int rewinds = getenv("PEER_REWINDS") != NULL;
    check(lineside_subscribe(subscriber, rewinds ? "yard.up" : "yard.*", 0, NULL));
    printf("ready\n");
    if (rewinds) {
        lineside_event event;
        size_t count;
        do check(lineside_poll(subscriber, &event, 1, -1, &count));
        while (count == 0 || event.payload_size == 0);
        check(lineside_subscribe(subscriber, "yard.down", 300000000000, NULL));
    }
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
