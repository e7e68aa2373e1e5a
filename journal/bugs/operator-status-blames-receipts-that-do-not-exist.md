# Status blamed kept receipts that did not exist

**Status: fixed.**

**How it showed.** [A reader of the manual](../checks/fresh-reader.md) filled three disks before anything had expired. Status said that less history would not help, "because its kept receipts are about as large".

**Cause.** The figure is about the receipts that expiry would leave, but the sentence spoke of the present.

**Fix.** The sentence now says so. The advice is the same.

**Test.** `TestAFullDiskIsNotBlamedOnReceiptsThatDoNotExistYet`.

**Cost.** None.
