# One holder's page of 3 kB took over 1 GB of a reader's memory

**Found by** a tester, on processes, within an hour of 48cc73bc, which brought it. No release has it. A client went from 7 MB to between 1,020 and 1,536 MB, and its searches took over 1.5 s.

**Cause.** A holder knows a read's salt, so it can list references that stand for runs of such references. The reader expanded every page again after each reply, and so multiplied that list by five each time.

**Fix.** A page is not expanded beyond the references that the read asked for. An honest page never has more.

**Test.** `TestRunsOfRunsGrowNoLongerThanAPage`. Without the bound its 7 references become 109,375.
