# A caller judges a server on two LANs by an address that it never heard

Status: fixed

**Found by:** an outside test of networks.

**How it showed.** With only the unheard address in `publishers_file`, the request was handed over. With only the heard one it was `forbidden`.

**Cause.** It judged by the name in the server's label, which is a claim.

**Fix.** It judges by where the datagrams came from, as a subscriber does.

**Test.** `a_server_on_two_lans_is_judged_by_the_address_that_is_heard`.

**Cost.** None was seen.
