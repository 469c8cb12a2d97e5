# An export brought back the text that a later archive had replaced

**Found by** a tester, with random archives, exports and imports: 2 of the 3 failures in 1,289 steps.

**How it showed.** A newer archive had an edit that removed a phone number, and its import replaced the post. `import --restore` of an export from before then published the old text beside the new, and listed nothing. So did the two exports under a new key, in the order that the manual advises.

**Cause.** Such a replacement is a post with another id, and only its mark ties it to the old one. An exported line was matched by its id, or by its whole payload, and the two marks differ in their edit times.

**Fix.** A line that has no other match yields to a post with which an import can have swapped it. That is one with the same source in its mark, or, since `--newest` replaces unmarked posts, one of its second where either has a marked edit and the other no payload. In a file that joins both exports, the line with the older mark is left out, unless it was corrected after the other's edit.

**Why the mark alone is not enough.** All posts of a service without ids have one mark, and several can share a second. So a post that the file has too is no version of the line, unless its mark is older.

**Cost.** Two different posts of one second are taken for versions if each is in another file alone, and they are of one such service, or one is unmarked and the other edited at its source. The second is listed as already there in another version.

**Left.** A joined file still makes two posts if the replaced one had no mark, or a service's. Nothing in it tells them from two posts. Nor does anything link the versions if neither has a mark. Texts that have come back already stay, until the archive is imported again or they are deleted.

**Tests.** `TestExportsFromAroundAnArchivesEditMakeOnePost`, and `TestAnExportKeepsApartThePostsOfOneServiceAndSecond` against yielding too much.
