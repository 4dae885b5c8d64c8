/* Answers requests to set routes, until Ctrl-C.
 * With the package installed:   cc serve_routes.c $(pkg-config --cflags --libs lineside) */

#include <lineside.h>
#include <stdio.h>

int main(void) {
    lineside_publisher *publisher = NULL;
    lineside_server *server = NULL;
    lineside_status status = lineside_publisher_open(NULL, "interlocking", &publisher);
    if (status == LINESIDE_OK) status = lineside_serve(publisher, "route.north", &server);
    while (status == LINESIDE_OK) {
        lineside_request *request;
        status = lineside_receive(server, -1, &request);
        if (status != LINESIDE_OK || !request) continue;
        char reply[64];
        int shown = request->payload_size < 32 ? (int)request->payload_size : 32;
        int size = snprintf(reply, sizeof reply, "%.*s is set", shown, (const char *)request->payload);
        status = lineside_reply(request, reply, size);
        lineside_request_free(request);
    }
    fprintf(stderr, "%s\n", lineside_last_error());
    lineside_server_close(server);
    lineside_publisher_close(publisher);
    return 1;
}
