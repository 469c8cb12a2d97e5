# The page sent a key file's cancelled edit again

**Found by** a model, reading the page after the same fault was fixed in the command.

**How it showed.** An edit of a profile was refused as cancelled, and the page prepared and saved it again.

**Cause.** It repeated after any conflict.

**Fix.** It repeats only if the error says `overtaken`.

**Cost.** None.

**Test.** `TestAnEditOfAKeyFileThatIsCancelledIsNotSentAgain`.
