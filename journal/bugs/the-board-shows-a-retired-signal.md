# The example board shows a retired signal as live

Status: fixed

**Found by:** an outside test of the clients, on real processes.

**How it showed.** After `retire`, `examples/board.rs` showed `clear` for good. The guide quotes it.

**Cause.** It was written before `Retired`, and logged that as an unknown notice.

**Fix.** It takes the signal off the board, as the guide's table says.

**Test.** `a_retired_signal_leaves_the_board`, in the example.
