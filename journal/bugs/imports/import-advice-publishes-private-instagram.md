# The import's own advice published a private Instagram account

**Found by** an independent, model-run trial of public reports.

**How it showed.** An export held a public Threads account and a private Instagram one. The command imported Threads, and advised naming `your_instagram_activity/media`. That published the private captions.

**Cause.** The profile was looked for only below the folder that was named, and not at all for a file. It lies in another branch of the export. In a zip with one more folder around it, it was also too deep to be seen.

**Fix.** The check moved from the walk of an archive to the reading of each record, so no way in passes it by. It looks in the profile's known places in every folder above, after following links, and an archive is searched one level deeper. A renamed file counts as private if any account of the export is. A private account gets no advice.

**Not chosen.** Searching all that lies below the parent folders. In `Downloads` that would find other people's exports.

**What is left.** A file that is copied out of its export has no profile, and needs only `--was-public`.

**Test.** `TestAPrivateAccountStaysSoWhicheverPartOfItsExportIsNamed`. `TestWholeExportsOfMetaAreRead` had expected the advice for a private account, and now expects it for a public one only.
