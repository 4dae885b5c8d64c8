/* Keyed state, driven by lines. tests/state.rs describes them. */
#include <lineside.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define OK(call) ((call) == LINESIDE_OK ? (void)0 : (fprintf(stderr, "%s\n", lineside_last_error()), exit(1)))
#define TEXT(text) (int)(text).size, (text).data

static void keep(const char *name) {
    lineside_publisher *publisher;
    uint32_t topic;
    char line[1024], verb[16], key[256], hex[513];
    unsigned char value[256];
    OK(lineside_publisher_open(NULL, name, &publisher));
    OK(lineside_declare_state(publisher, "state.shared", &topic));
    while (fgets(line, sizeof line, stdin)) {
        int words = sscanf(line, "%15s %255s %512s", verb, key, hex);
        if (words == 3) {
            for (size_t at = 0; at < strlen(hex) / 2; at++) sscanf(hex + 2 * at, "%2hhx", &value[at]);
            OK(lineside_put(publisher, topic, key, value, strlen(hex) / 2, NULL));
        } else if (words == 2) {
            OK(lineside_delete(publisher, topic, key, NULL));
        } else {
            OK(lineside_mark_complete(publisher));
            puts("complete");
        }
    }
    lineside_publisher_close(publisher);
}

static void print(void *out, const lineside_update *it) {
    switch (it->kind) {
    case LINESIDE_PUT:
        fprintf(out, "put %.*s %.*s ", TEXT(it->publisher), TEXT(it->key));
        for (size_t at = 0; at < it->value_size; at++) fprintf(out, "%02x", it->value[at]);
        break;
    case LINESIDE_DELETE:
        fprintf(out, "delete %.*s %.*s", TEXT(it->publisher), TEXT(it->key));
        break;
    case LINESIDE_IN_STEP:
        fprintf(out, "in_step %.*s %" PRIu64, TEXT(it->publisher), it->seq);
        break;
    case LINESIDE_STALE:
    case LINESIDE_FRESH:
        fprintf(out, "%s %.*s", it->kind == LINESIDE_STALE ? "stale" : "fresh", TEXT(it->publisher));
        break;
    case LINESIDE_UNREADABLE:
        fprintf(out, "unreadable %.*s", TEXT(it->publisher));
        break;
    case LINESIDE_SYNCED:
        fputs("synced", out);
        for (size_t at = 0; at < it->publisher_count; at++) fprintf(out, " %.*s", TEXT(it->publishers[at]));
        break;
    default:
        return;
    }
    fputc('\n', out);
}

int main(int count, const char **arguments) {
    setlinebuf(stdout);
    if (!strcmp(arguments[1], "keep")) {
        keep(arguments[2]);
    } else if (!strcmp(arguments[1], "every")) {
        lineside_watcher *watcher;
        OK(lineside_watcher_open(NULL, &watcher));
        OK(lineside_watch(watcher, "state.>", arguments + 2, count - 2, NULL));
        for (;;) OK(lineside_watcher_poll(watcher, -1, print, stdout));
    } else {
        lineside_map *map;
        OK(lineside_map_open(NULL, &map));
        OK(lineside_map_watch(map, "state.>", arguments + 2, count - 2, NULL));
        for (;;) OK(lineside_map_changes(map, -1, print, stdout));
    }
}
