# Two ends of a feed's topic that a desk misses

Status: open

**Found by** reading. Both were reproduced on the fake clock only, in `scenes/members/trains/leftovers.rs`, and are expected to fail.

**A topic that one member has retired and another keeps** is live at a watcher that starts two windows later. The first member has forgotten it by then, so it looks like a topic that only one member has, which is allowed.
It takes members that differ. To doubt every topic that a level member lacks would grey a feed whose members have different topics or rights. No fix was tried.

**A lost `Retired`.** A lone member crashes, and its next life's backlog begins with a retirement and then uses the name again. The subscriber gets every message of both topics, but no `Retired` between them.
With a message before the retirement, or a member that only hung, it comes.
