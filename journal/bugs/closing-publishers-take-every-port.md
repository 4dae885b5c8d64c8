# Closing publishers took every port, and their successors could not be found

Status: fixed

**How it showed.** With one port in `unicast_ports`, a successor that started during the close failed. With the default 16 all taken, as when nine publishers of a host restart together,
it took any port for life, where no desk without multicast looks.

**Cause.** [A close now keeps its port](close-cut-the-window.md) for the window.

**Fix.** A closing publisher shows that it is leaving, by a socket's name that ends with its process. One that finds no port free waits while it sees such a name, for a window at most, and says why.

**Test.** `a_successor_waits_for_the_port_of_a_publisher_that_is_closing`.

**Cost.** Such a successor starts up to a window late. One that starts before the close has begun still finds no port.

**Attacked by someone else:** two real successors waited for one port, and one waited for a publisher that was killed as it closed. The port was taken as soon as it was free, and the successor that lost it failed with the right error.
