/* Prints every signal's aspect once the picture is whole. Build it as subscribe.c says. */

#include <lineside.h>
#include <stdio.h>

static void show(void *out, const lineside_entry *it) {
    fprintf(out, "%.*s: %.*s%s\n", (int)it->key.size, it->key.data, (int)it->value_size, it->value,
            it->is_live ? "" : " (stale)");
}

int main(void) {
    const char *expected[] = {"north-box"};
    lineside_map *map;
    lineside_watch_status found = {0};
    uint64_t signals;
    lineside_status status = lineside_map_open(NULL, &map);
    if (status == LINESIDE_OK) status = lineside_map_watch(map, "signal.>", expected, 1, &signals);
    if (status == LINESIDE_OK) status = lineside_map_status(map, signals, 30 * INT64_C(1000000000), &found);
    if (status == LINESIDE_OK && found.is_complete) status = lineside_map_entries(map, "signal.>", show, stdout);
    if (status != LINESIDE_OK) fprintf(stderr, "%s\n", lineside_last_error());
    else if (!found.is_complete) fprintf(stderr, "still waiting for %s\n", found.waiting_for);
    lineside_map_close(map);
    return status != LINESIDE_OK || !found.is_complete;
}
