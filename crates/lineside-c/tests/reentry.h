/* Handlers that call on their own handle again, as a modal dialog would. api.c includes this. */

enum { NESTED_COUNT = 3000, NESTED_TOPICS = 8 };

struct nesting {
    lineside_subscriber *subscriber;
    lineside_watcher *watcher;
    int depth, seen, is_synced;
};

/* Checks that this is the next number, and says whether the handler is to poll again. */
static int nests_after(struct nesting *it, const void *bytes, size_t size) {
    int number;
    CHECK(size == sizeof number);
    memcpy(&number, bytes, size);
    CHECK(number == ++it->seen);
    return it->depth < 2 && number % 7 == 0;
}

static void take_event_and_nest(void *context, const lineside_event *event) {
    struct nesting *it = context;
    CHECK(event->kind != LINESIDE_LOSS);
    if (event->kind != LINESIDE_MESSAGE || !nests_after(it, event->payload, event->payload_size)) return;
    it->depth++;
    OK(lineside_poll_each(it->subscriber, take_event_and_nest, it, 0, NULL));
    it->depth--;
}

static void take_update_and_nest(void *context, const lineside_update *update) {
    struct nesting *it = context;
    it->is_synced |= update->kind == LINESIDE_SYNCED;
    if (update->kind != LINESIDE_PUT) return;
    if (nests_after(it, update->value, update->value_size)) {
        it->depth++;
        OK(lineside_watcher_poll(it->watcher, 0, take_update_and_nest, it));
        it->depth--;
    } else if (it->seen == NESTED_COUNT) {
        lineside_watcher_close(it->watcher);
    }
}

static void a_handler_that_polls_again_gets_everything_once_and_in_order(void) {
    const char *topics[NESTED_TOPICS] = {"nest.0", "nest.1", "nest.2", "nest.3", "nest.4", "nest.5", "nest.6", "nest.7"};
    const char *name = "nested";
    struct nesting events = {0}, updates = {0};
    lineside_config *config;
    lineside_publisher *publisher;
    uint32_t ids[NESTED_TOPICS], state;
    OK(lineside_config_load(NULL, &config));
    OK(lineside_config_set(config, "close_linger", "100ms"));
    OK(lineside_config_set(config, "window", "60s"));
    OK(lineside_publisher_open(config, name, &publisher));
    lineside_config_free(config);
    OK(lineside_declare_stream(publisher, "nested", topics, NESTED_TOPICS, ids));
    OK(lineside_declare_state(publisher, "nest", &state));
    OK(lineside_mark_complete(publisher));
    OK(lineside_subscriber_open(NULL, &events.subscriber));
    OK(lineside_subscribe(events.subscriber, "nest.*", 0, NULL));
    OK(lineside_watcher_open(NULL, &updates.watcher));
    OK(lineside_watch(updates.watcher, "nest", &name, 1, NULL));
    while (!updates.is_synced) OK(lineside_watcher_poll(updates.watcher, -1, take_update_and_nest, &updates));

    for (int number = 1; number <= NESTED_COUNT; number++) {
        OK(lineside_publish(publisher, ids[number % NESTED_TOPICS], &number, sizeof number, NULL));
        OK(lineside_put(publisher, state, "key", &number, sizeof number, NULL));
    }
    while (events.seen < NESTED_COUNT) OK(lineside_poll_each(events.subscriber, take_event_and_nest, &events, -1, NULL));
    while (updates.seen < NESTED_COUNT) OK(lineside_watcher_poll(updates.watcher, -1, take_update_and_nest, &updates));
    lineside_subscriber_close(events.subscriber);
    lineside_publisher_close(publisher);
}
