/* Histories and bookmarks: a part of api.c. */

static lineside_event next_durable_message(lineside_durable_subscriber *desk) {
    for (;;) {
        lineside_event event;
        size_t count;
        if (lineside_durable_next(desk, &event, -1, &count) || (count && event.kind == LINESIDE_LOSS)) CHECK(0);
        if (count && event.kind == LINESIDE_MESSAGE) return event;
    }
}

static void a_durable_subscriber_goes_on_from_its_bookmark(void) {
    char folder[] = "/tmp/lineside-api-XXXXXX", file[64], command[64];
    const char *patterns[] = {"timetable.>"}, *others[] = {"signal.>"}, *bookmark;
    lineside_config *config;
    lineside_publisher *publisher;
    lineside_durable_subscriber *desk, *again;
    lineside_history_progress progress;
    uint32_t topic;
    CHECK(mkdtemp(folder));
    snprintf(file, sizeof file, "%s/desk.bookmark", folder);
    OK(lineside_config_load(NULL, &config));
    OK(lineside_config_set(config, "bus", "history"));
    OK(lineside_config_set(config, "close_linger", "10ms"));
    OK(lineside_config_set(config, "history_dir", folder));
    OK(lineside_publisher_open(config, "timetable", &publisher));
    OK(lineside_declare(publisher, "timetable.north", &topic));
    OK(lineside_durable_open(config, patterns, 1, file, NULL, 0, &desk));
    for (int n = 0; n < 3; n++) OK(lineside_publish(publisher, topic, "x", 1, NULL));
    OK(lineside_sync_history(publisher, -1, &progress));
    CHECK(progress.published == 3 && progress.on_disk == 3 && !progress.waiting && !progress.dropped);
    CHECK(next_durable_message(desk).seq == 1);
    OK(lineside_durable_save(desk));
    CHECK(next_durable_message(desk).seq == 2);
    OK(lineside_durable_bookmark(desk, &bookmark));

    OK(lineside_durable_open(config, patterns, 1, NULL, bookmark, 0, &again));
    CHECK(next_durable_message(again).seq == 3);
    REFUSED(lineside_durable_save(again));
    lineside_durable_close(again);
    REFUSED(lineside_durable_open(config, others, 1, NULL, bookmark, 0, &again));
    REFUSED(lineside_durable_open(config, patterns, 1, NULL, "no bookmark", 0, &again));
    REFUSED(lineside_durable_open(config, NULL, 0, NULL, NULL, 0, &again));
    lineside_durable_close(desk);
    OK(lineside_durable_open(config, patterns, 1, file, NULL, 0, &desk));
    CHECK(next_durable_message(desk).seq == 2);
    lineside_durable_close(desk);
    OK(lineside_durable_open(config, patterns, 1, NULL, NULL, 1, &desk));
    CHECK(next_durable_message(desk).seq == 1);
    lineside_durable_close(desk);

    OK(lineside_publisher_close(publisher));
    lineside_config_free(config);
    snprintf(command, sizeof command, "rm -r %s", folder);
    CHECK(system(command) == 0);
}
