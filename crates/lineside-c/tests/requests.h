/* Request and reply: a part of api.c. */

/* Replies to the first request with its own payload, and drops the second. */
static void *serve_two(void *server) {
    static char too_long[LINESIDE_MAX_REQUEST_BYTES + 1];
    for (int n = 0; n < 2; n++) {
        lineside_request *request = NULL;
        while (!request)
            if (lineside_receive(server, -1, &request)) return "cannot receive";
        if (!is(request->topic, "route.north") || !lineside_time_left_ns(request)) return "the wrong request";
        if (lineside_reply(request, too_long, sizeof too_long) != LINESIDE_TOO_LARGE) return "a long reply passed";
        if (n == 0 && lineside_reply(request, request->payload, request->payload_size)) return "cannot reply";
        lineside_request_free(request);
    }
    return NULL;
}

static void a_request_gets_each_kind_of_answer(void) {
    static char longest[LINESIDE_MAX_REQUEST_BYTES + 1] = "R17";
    const uint64_t minute = 60000000000;
    lineside_publisher *publisher;
    lineside_server *server;
    lineside_caller *caller;
    lineside_answer *answer;
    lineside_request *request;
    pthread_t thread;
    uint64_t epoch;
    void *problem;
    int fd;
    OK(lineside_publisher_open(NULL, "box", &publisher));
    OK(lineside_publisher_epoch(publisher, &epoch));
    OK(lineside_caller_open(NULL, &caller));
    REFUSED(lineside_serve(publisher, "route..north", &server));
    REFUSED(lineside_serve(NULL, "route.north", &server));
    REFUSED(lineside_call(caller, "route.*", "", 0, minute, &answer));
    REFUSED(lineside_call(caller, "route.north", NULL, 1, minute, &answer));
    REFUSED(lineside_reply(NULL, "", 0));
    CHECK(lineside_call(caller, "route.north", longest, sizeof longest, minute, &answer) == LINESIDE_TOO_LARGE && !answer);

    OK(lineside_call(caller, "route.north", NULL, 0, 1000000, &answer));
    CHECK(answer->kind == LINESIDE_ANSWER_NOT_DELIVERED && is(answer->reason, "no_server"));
    lineside_answer_free(answer);

    OK(lineside_serve(publisher, "alarm.ack route.*", &server));
    OK(lineside_server_fd(server, &fd));
    CHECK(poll(&(struct pollfd){.fd = fd, .events = POLLIN}, 1, 0) == 0);
    CHECK(!pthread_create(&thread, NULL, serve_two, server));
    OK(lineside_call(caller, "route.north", longest, sizeof longest - 1, minute, &answer));
    CHECK(answer->kind == LINESIDE_ANSWER_REPLY && is(answer->publisher, "box") && answer->epoch == epoch);
    CHECK(answer->payload_size == sizeof longest - 1 && !memcmp(answer->payload, longest, answer->payload_size));
    lineside_answer_free(answer);
    OK(lineside_call(caller, "route.north", "R19", 3, minute, &answer));
    CHECK(answer->kind == LINESIDE_ANSWER_UNKNOWN);
    lineside_answer_free(answer);
    CHECK(!pthread_join(thread, &problem) && !problem);

    lineside_publisher_close(publisher);
    CHECK(lineside_receive(server, -1, &request) == LINESIDE_SYSTEM_ERROR && !request);
    lineside_server_close(server);
    lineside_caller_close(caller);
}
