# A history that was written on one bus was served on another

Status: fixed

**Found by:** an outside test of the operator's tools.

**How it showed.** A publisher ran once on a training bus, with the same `history_dir`. A durable desk of the live bus was handed the training messages, with no notice.

**Cause.** A segment named its publisher, and not its bus.

**Fix.** The header has the bus, as a last field that 51845137 ignores. A folder with a segment of another bus is refused before anything in it changes.

**Test.** `a_folder_of_another_bus_is_refused_and_left_as_it_is`.

**Cost.** Segments that 51845137 wrote name no bus, and are served on any until they expire.
