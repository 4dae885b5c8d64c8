/* Asks for route R17 to be set, and says what came of it. `lineside serve route.north --reply set` will answer.
 * With the package installed:   cc set_route.c $(pkg-config --cflags --libs lineside) */

#include <lineside.h>
#include <stdio.h>

int main(void) {
    lineside_caller *caller;
    lineside_answer *answer = NULL;
    lineside_status status = lineside_caller_open(NULL, &caller);
    if (status == LINESIDE_OK) status = lineside_call(caller, "route.north", "R17", 3, 2000000000, &answer);
    if (status != LINESIDE_OK)
        fprintf(stderr, "%s\n", lineside_last_error());
    else if (answer->kind == LINESIDE_ANSWER_REPLY)
        printf("%.*s\n", (int)answer->payload_size, (const char *)answer->payload);
    else if (answer->kind == LINESIDE_ANSWER_NOT_DELIVERED)
        printf("nothing was done: %.*s\n", (int)answer->reason.size, answer->reason.data);
    else
        printf("look at the route before you try again\n");
    lineside_answer_free(answer);
    lineside_caller_close(caller);
    return status != LINESIDE_OK;
}
