/* Publishes a signal's aspect once a second, ten times.
 * With the package installed:   cc publish.c $(pkg-config --cflags --libs lineside)
 * In a checkout, after `make`:  cc publish.c $(PKG_CONFIG_PATH=$PWD/.. pkg-config --cflags --libs lineside) */

#include <lineside.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(void) {
    lineside_publisher *publisher;
    uint32_t signal;
    lineside_status status = lineside_publisher_open(NULL, "signals-north", &publisher);
    if (status == LINESIDE_OK) status = lineside_declare(publisher, "signal.north.017", &signal);
    for (int second = 0; status == LINESIDE_OK && second < 10; second++) {
        const char *aspect = second % 2 == 0 ? "clear" : "danger";
        status = lineside_publish(publisher, signal, aspect, strlen(aspect), NULL);
        sleep(1);
    }
    if (status != LINESIDE_OK) fprintf(stderr, "%s\n", lineside_last_error());
    lineside_publisher_close(publisher);
    return status != LINESIDE_OK;
}
