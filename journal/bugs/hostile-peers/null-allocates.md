# A message of 16 kB could allocate 12 MB

Found by an earlier model-run check.

**Cause.** A list's length was bounded by the bytes left, but one byte can stand for a value of any size.

**A wrong guess.** Refusing null in place of a struct is not enough: an empty map is one byte too, and is how an honest peer writes a struct with no field set.

**Fix.** The decoder has a budget for lists and pointers, of 32 bytes for each byte of the message and 16 kB more, and pays before it allocates.

**Test.** `TestAMessageTakesMemoryInProportionToItsSize`.
