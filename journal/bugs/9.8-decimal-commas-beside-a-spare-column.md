# Decimal commas beside a spare column

- **Found by** a model, in a review. Under `source,target,weight,delay,note`, a file of rows like `0,1,0,25,2` loaded with weight 0 and delay 25.
- **Cause.** A decimal comma was suspected only among rows of different lengths.
- **Fix.** The bytes are valid either way, so the file is refused if its last column is ignored and a whole weight is followed by an ignored number. One decimal point in a number, or one empty
  last cell, settles it. The price is that a sound file of whole weights with a last column of whole numbers needs one weight written as `3.0`.
- **Test.** `SynapseFile.RefusesDecimalCommasThatASpareColumnWouldHide`.
