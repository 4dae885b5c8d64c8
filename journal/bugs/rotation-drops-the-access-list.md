# `keygen --rotate` drops the key file's access list, so running desks are cut off

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** A desk that could read the file through an ACL got 402 messages of 1,200. The file's group, which had had no right, could now read the key.

**Cause.** The new file was given the old one's owner and mode only.

**Fix.** It gets the POSIX access list too, and loses any that it inherited from its directory. If that fails, the step fails and the old file stays.

**Test.** `a_rotation_neither_drops_an_access_list_nor_inherits_one`. The tester's case then gave 1,200 of 1,200.

**Cost.** None.

**Attacked by someone else:** the first script again, and rotations through a symbolic link, on real processes. It held.
