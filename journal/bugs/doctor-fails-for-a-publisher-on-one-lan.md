# `doctor` fails a sound desk on two LANs for a publisher on one

Status: fixed

**Found by:** an outside test of the operator's tools, `outside/finds/tools/doctor-fails-a-sound-desk-for-a-publisher-on-one-lan`.

**How it showed.** `doctor` said that the publisher's multicast reaches others and not this host, though it did.

**Cause.** It listens on each LAN alone. There a publisher on both names the one that it hears on the other.

**Fix.** On two LANs, only the last check, which listens on both, looks for hosts that others hear and this one does not.

**Test.** `doctor_passes_a_desk_on_two_lans_beside_publishers_on_one_and_on_two`.
