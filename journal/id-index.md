# Finding a row by its id

Lists and stored rows are divided by geometry, so nothing led from an id to its row. RAM may not hold a table of all ids.

Only the last option was built. The others were compared on paper, at 128 dimensions.

| Option | Flash for each row and replica | Outcome |
| --- | --- | --- |
| Map each id to its primary list | 12 bytes | Two dependent reads, and codes of 3 bits are far from the precision of float16. Only some versions have precise lists |
| Map each id to its stored row | 14 bytes | Every lookup waits for the object store |
| Sorted pages of rows, with each page's first id in RAM | 270 bytes | 0.2 bytes of RAM for each row, and a directory to load before a page in the store can be read |
| **A hash table of rows, 90% full** | 300 bytes | No RAM. `IdPagesTest` needs under 1.03 pages for each lookup |

**A page is a list without entries.** Its header and checksum are those of a list, so loading, scrubbing, repair and the read
path needed almost no change. Records continue across pages, because list attributes can make a row larger than a page.

**Precision.** A row keeps float32 if float16 would err by over 0.1% of its norm or of its distance from the mean, as with a large
common offset. The first version used the mean of a stored segment, whose boundaries depend on the workers' memory, and so
would have made the bytes depend on that too.

**Space.** Three replicas take 900 of the 1,150 bytes of the flash budget. The index was first on the drives only if it did not
take a version beyond that budget, which made [lookups depend on the store](bugs/id-lookups-need-store.md) beside empty drives. It is now
there unless it takes the version beyond half of its drive space. Otherwise nodes read the same pages from the store.
A fleet whose overlap fills its drives thus pays the store's latency for each lookup. Lookup latency has not been measured.

The build's peak use of the store grows by the shuffled records and the pages, about 1.1 to 1.5 times a float32 input.
