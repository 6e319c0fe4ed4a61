# An import from Parquet turned a debt into a fortune

**Found by** an independent model testing imports, before they were released.

**How it showed.** A file that pyarrow had written with its defaults had columns of 32 bits. A balance of -100 was imported as 4,294,967,196, and the audit passed, since the opening postings agreed with it.

**Cause.** `parquet.Value.Int64` returns the value's stored bits. The library extends the sign of a plain 32-bit value, but not of one that it takes from a dictionary. Our test had such a column, but neither a dictionary nor a negative number.

**Fix.** A column of 32 bits is read with `Int32`. The tester's other files, with 64-bit integers and doubles in several encodings, had all been read rightly.

**A second fault in dictionaries.** One flipped bit turned 123,456 into 16,900,672, although the page had a checksum. The library skips that check when it loads a dictionary for a reader of rows. The importer now first reads each column's first page directly, which checks it.

**Tests.** `TestADebtInAParquetColumnOf32BitsKeepsItsSign` and `TestADamagedParquetDictionaryIsRefused`. The cost is that each dictionary and one page of each column chunk are read twice.

Index: the books | a negative 32-bit value from a dictionary lost its sign
