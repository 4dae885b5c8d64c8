> Superseded by [optional sections](wire-sections.md).

# A wire format that can grow

Every change of format so far has meant upgrading a whole bus at once. Most packets end in a list, so nothing could be added at their ends, and an unknown kind counted as malformed.

| Option | Cost |
|---|---|
| A tag and a length for every field | Two bytes a field, in packets whose header is already the main cost |
| A length before each list | A byte or two in every packet, for ever |
| **A bit in the kind, which says that a block of later fields follows the epoch** | Nothing until it is used. It leaves 64 kinds |

This release skips the block, and ignores unknown kinds, which it counts apart from malformed packets so that a rollout raises no alarm. The block's own layout is left to the first release that needs it.
A later field must be one that an older process can do without. Anything else still needs a new version. `crates/lineside-proto/tests/wire.rs` tests both.
