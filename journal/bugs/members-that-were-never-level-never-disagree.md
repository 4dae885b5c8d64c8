# Members that have never been level are never found to disagree

Status: fixed

**Who found it.** The Python and Java tests of `Disagreement`, which hung once [the merge](../level-members.md) had been rewritten.

**Cause.** A member whose first message differs might have another life of the name, so it waited until one of the two was level. Neither ever called `alive`.

**Fix.** If no life of the name has ended, and the members run side by side and have never been level, they have the same life.

**Test.** Those two, unchanged.
