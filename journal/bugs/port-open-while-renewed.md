# Another user could take a publisher's port while its socket was renewed

Status: fixed

**How it showed.** By reading, and then by binding in that moment. The other socket would have got the desks' requests.

**Cause.** A socket that is clogged by absent peers is replaced, and the two share the port for some microseconds. `SO_REUSEADDR` shares it with any user.

**Fix.** `SO_REUSEPORT`, which shares it only with the same user.

**Test.** `nobody_can_take_the_port_while_its_socket_is_renewed`, in `transport/multicast.rs`.
