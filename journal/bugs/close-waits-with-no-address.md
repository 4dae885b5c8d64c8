# A publisher whose address had changed took ten seconds to close

Status: fixed

**How it showed.** `publish` said to close the publisher and open another. The close then waited for the window, though it could send nothing, and the feed was off the bus meanwhile.

**Cause.** [The close that keeps the window](close-cut-the-window.md) did not know of [the changed address](publisher-address-changes.md).

**Fix.** `close` fails as soon as the address is known to be gone. The publisher's thread stays for the window, in case it comes back.

**Test.** `a_publisher_whose_address_is_gone_does_not_keep_its_close_waiting`.
