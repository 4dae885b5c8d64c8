/* Prints every change to the timetable. Each run goes on from the bookmark that the last one saved.
 * With the package installed:   cc resume.c $(pkg-config --cflags --libs lineside) */

#include <lineside.h>
#include <stdio.h>

#define TEXT(text) (int)(text).size, (text).data

int main(void) {
    const char *pattern = "timetable.>";
    lineside_durable_subscriber *desk = NULL;
    lineside_status status = lineside_durable_open(NULL, &pattern, 1, "desk.bookmark", NULL, 0, &desk);
    while (status == LINESIDE_OK) {
        lineside_event event;
        size_t count;
        status = lineside_durable_next(desk, &event, -1, &count);
        if (status != LINESIDE_OK || !count) continue;
        if (event.kind == LINESIDE_MESSAGE)
            printf("%.*s: %.*s\n", TEXT(event.topic), (int)event.payload_size, event.payload);
        else
            fprintf(stderr, "%s %.*s %.*s\n", lineside_kind_name(event.kind), TEXT(event.publisher), TEXT(event.topic));
        fflush(stdout);
        /* This waits for the disk, so a busy desk should save only a few times a second. */
        status = lineside_durable_save(desk);
    }
    fprintf(stderr, "%s\n", lineside_last_error());
    lineside_durable_close(desk);
    return 1;
}
