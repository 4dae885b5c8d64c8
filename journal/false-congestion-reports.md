# Two hosts that keep reporting a full link

## The problem

Any two addresses can take a publisher to its longest linger step. Every desk's messages then wait up to 50 ms for their packets, and bursts are spread over up to 250 ms.
`two_hosts_that_keep_reporting_a_full_link_delay_no_other_desk` shows it, with a limit of 10 ms.

## Why the default cannot be cured

A publisher sees only what a host sends. A dishonest host can send exactly what an honest one behind a full link would: the same reports, NAKs and fetches, at the same times.
The honest pair loses messages without the longest step ([two-prices.md](two-prices.md): 40,406 in `shallow-site`, against none). So a publisher that treats both alike must delay the rest for both, or let both lose.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| Ask for more hosts, or a share of the audience | One honest rack is a small share of a thousand desks, and one dishonest machine can take many addresses |
| Take the vote from a host that goes on complaining at the longest step | A dishonest host can complain only at each try, as an honest one does |
| Slow only the lanes that those hosts hear | They can list every lane |
| Give those hosts lanes of their own | It needs no setting, but sends the feed twice, and takes twice the groups |
| **Let the operator list the networks whose reports count** | Chosen, as `congestion_reporters` |

A report from any other host counts as a request for step 3, whose round is 6 ms, and its desk still fetches at its own speed.
In the test's scene the other desk then stays within the 10 ms. The test with default settings stays, as an expected failure.
