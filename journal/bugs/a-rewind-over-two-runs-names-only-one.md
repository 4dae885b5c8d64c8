# A rewind over two ended runs of a feed names only one

Status: open

**Found by:** an outside test of the fixes to the core, on real processes.

**How it showed.** A desk that had heard runs 1, 2 and 3 rewound another topic over them. It got one open `Loss` in run 1, and run 3's messages. 51845137 does the same. One random run of members lacked nine messages with no notice, which may be this.

**Cause.** Not traced.

**Fix.** None has been tried.

**Test.** None. It has no expected failure yet.

**Cost.** None.
