/* Prints the aspects of every signal 017, and every notice, with a warning whenever one may be stale.
 * With the package installed:   cc subscribe.c $(pkg-config --cflags --libs lineside)
 * In a checkout, after `make`:  cc subscribe.c $(PKG_CONFIG_PATH=$PWD/.. pkg-config --cflags --libs lineside) */

#include <lineside.h>
#include <stdio.h>

#define TEXT(text) (int)(text).size, (text).data

static void show(const lineside_event *it) {
    switch (it->kind) {
    case LINESIDE_MESSAGE:
        printf("%.*s: %.*s\n", TEXT(it->topic), (int)it->payload_size, it->payload);
        if (lineside_age_ns(it) > 1000000000) fprintf(stderr, "that was %.1f s old\n", lineside_age_ns(it) / 1e9);
        break;
    case LINESIDE_BEHIND:
        fprintf(stderr, "%.*s may be stale\n", TEXT(it->topic));
        break;
    case LINESIDE_CURRENT:
        fprintf(stderr, "%.*s is live again\n", TEXT(it->topic));
        break;
    case LINESIDE_DEAF:
        fprintf(stderr, it->cause == LINESIDE_CAUSE_OTHER_KEY ? "the key is wrong\n" : "no publisher is heard\n");
        break;
    default:
        fprintf(stderr, "%s %.*s\n", lineside_kind_name(it->kind), TEXT(it->publisher));
    }
}

int main(void) {
    lineside_subscriber *subscriber;
    lineside_status status = lineside_subscriber_open(NULL, &subscriber);
    if (status == LINESIDE_OK) status = lineside_subscribe(subscriber, "signal.*.017", 0, NULL);
    while (status == LINESIDE_OK) {
        lineside_event event;
        size_t count;
        status = lineside_next(subscriber, &event, -1, &count);
        if (count) show(&event);
        fflush(stdout);
    }
    fprintf(stderr, "%s\n", lineside_last_error());
    lineside_subscriber_close(subscriber);
    return 1;
}
