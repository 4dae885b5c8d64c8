# Doing each job from the guide, and rewording the manual

## The question

Requests, histories, archives, audit logs, bridges, browser screens and the list of desks were each documented by their builder. Could somebody else do those jobs from [the guide](../docs/guide.md)?

**The reader was a model, not a person.** It knew NORM, Aeron and NATS, and read the README and the guide at 6f2abfd8 before anything else of the project.
Where the guide had no recipe, it wrote one from the reference pages and headers, and then ran that. So those runs show that the new recipes work, and not that a second stranger finds them clear.

## What stopped it in the text

| Kind | Examples | Change |
|---|---|---|
| Words used before they were defined, or never | member, watch, complete, fresh, live map, rewind, scope, receipt, `freshness`, linger, owed, overdue, lent, doubt, recorder, and settings such as `peers` | The guide's table has nine terms, and says where settings come from. The rest are defined or linked where they first appear |
| The README's limits named events that it had not introduced | "A live map that cannot send can be told `Removed` for a feed's living topic" | It states each kind of wrong answer in ordinary words |
| Sentences with their subject squeezed out | "Nor does it keep a desk of its own host waiting for a bridge's only guest." "A message that could yet grow too old comes only as its first event." | The first became a table in the operations page. The second now gives its reason |
| Coined words in the reference | shadow, price, hold, debt, speed, knock, scout, twin, life, cut, copies, train | The field's terms. [One table](../docs/architecture.md#terms-and-their-names-in-the-code) maps them to the names in the code, which did not change |
| The same facts twice | The operations page repeated the sizing and the formula of the requirements page, and the two had drifted apart | They stand once |

Plain sentences are longer: most pages grew by 1 to 6%, and the guide also gained recipes. The repeated sizing, the README and the changelog's old lists of fixes paid for that.
We did not rename files, counters or fields to match. Counters are public, and renaming the core beside other changes to it would have cost more than the table does.

## The jobs

The Debian package was unpacked, and the wheel and jar installed, outside the checkout. Rust used a new project with `cargo add --path`. Each job ran once, on real processes, on `lo` in a private network namespace.

| Job | The guide had | Result |
|---|---|---|
| Request and reply | The command and Python. No example served requests in Rust, C or Python | The command and all four languages called, and served. A paused server, two servers and no server each gave `NotDelivered` |
| History and a bookmark | The command and Python. No language had an example | The command and all four languages were off for 12 s, which is over a window, and resumed with no gap or repeat |
| An archive | Two lines, without `--rotate` | It rotated. `--from` and `--until` gave just those seconds, and a killed recorder left a `HOLE` |
| `pub --input jsonl` and NATS | Nothing | Binary payloads crossed from a real server. Pausing it gave `Behind` and then `Current`, and ending it gave `Closed` |
| `lineside web` | A link | Chromium showed the keys, kept markup as text, and was grey after the publisher was killed |
| `lineside desks` | Nothing | It named the missing desk, and exited with 1 |
| An audit log | A recipe, which worked as written | The replays of desks in the command, C, Python and Java had as many messages as each had printed, with the same first and last. A pause showed as `Behind` in its place |

The guide now has a recipe for each. Every language has the examples `serve_routes`, `set_route` and `resume`, which `make test-languages` runs.

About forty bad inputs were tried: malformed topics, times and JSON, oversized payloads, damaged or foreign bookmarks, unwritable folders, a second recorder on one archive, and another origin's page.
Each gave an error that named the problem. Two things surprised the reader, and are now documented:

- `replay` exits with 1, and not 3, for a period that ends before the archive begins.
- An `--until` that is earlier in the day than `--from` means the next day.

Not tried: two machines, a bus key, `make screen` and `make demo`.

## The last release's programs and files

72cf84a4's examples in Rust, C, Python and Java, and its README's two programs and commands, ran unchanged against these packages, apart from its `make` targets. The C examples also ran when compiled with the old header.
Tests already opened recordings and key files of f6e956b and 6b633558. For 72cf84a4 they had only simulated recordings of feeds, so its own command has now written a recording and a key file, which tests open whole.

## Left as it is

A Python list from `poll` still loses what its reader has not reached within a window. Copying the rest out before it expires would keep those messages.
But the library could then no longer put `Behind` before an old one, or apply `max_age`, and a slow screen would pass for a live one. That is a worse fault than a loss with a notice.
