# Two forgotten topics of one name end in the wrong order

Status: open

**Found by:** the random worlds with retired topics and slow readers

**How it showed.** After a pause of over two windows, a desk got `Retired` for the later topic of a name, and then a notice and `Retired` for the earlier one (fake clock).

It showed in one world of 256, whose draw has since changed.

**Cause.** Not traced. Probably a page of the catalog called the later one forgotten, and `learn_names` acted on that before the page's count of all that is forgotten.

**Tried.** Four scenes written for that order of events all passed, so a change that forgets a name's earlier topics first could not be shown to help.

**Test.** None.
