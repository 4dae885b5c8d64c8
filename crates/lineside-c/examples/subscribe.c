/* Prints the aspects of every signal 017, and every notice about their publishers.
 * With the package installed:   cc subscribe.c $(pkg-config --cflags --libs lineside)
 * In a checkout, after `make`:  cc subscribe.c $(PKG_CONFIG_PATH=$PWD/.. pkg-config --cflags --libs lineside) */

#include <lineside.h>
#include <stdio.h>

int main(void) {
    lineside_subscriber *subscriber;
    lineside_status status = lineside_subscriber_open(NULL, &subscriber);
    if (status == LINESIDE_OK) status = lineside_subscribe(subscriber, "signal.*.017", 0, NULL);
    while (status == LINESIDE_OK) {
        lineside_event events[64];
        size_t count;
        status = lineside_poll(subscriber, events, 64, -1, &count);
        for (const lineside_event *it = events; it < events + count; it++) {
            if (it->kind == LINESIDE_MESSAGE)
                printf("%.*s: %.*s\n", (int)it->topic.size, it->topic.data, (int)it->payload_size, it->payload);
            else
                fprintf(stderr, "notice %d about %.*s\n", it->kind, (int)it->publisher.size, it->publisher.data);
        }
        fflush(stdout);
    }
    fprintf(stderr, "%s\n", lineside_last_error());
    lineside_subscriber_close(subscriber);
    return 1;
}
