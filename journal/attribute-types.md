# Nested filters, floats and lists

A filter compiles to a tree in negation normal form. Scans, summaries, written rows and audits evaluate the same tree. In a summary, a
conjunction is bounded by its rarest operand and a disjunction by the sum of its operands. The logical operators are values of
`FilterOperator`, so a node of 0.4.0 refuses them.

Lists had three designs, compared by calculation only:

| Design | Defect |
| --- | --- |
| A dictionary of all distinct lists | RAM for each row, once most lists are distinct |
| A pool of elements in each list of the index | The fewest bytes, but a region with long lists can overflow it, and a compaction must not fail |
| Fixed slots, and a dictionary of up to 200,000 elements for the longer lists (chosen) | About twice the bits of a pool for uniform sizes, and more for a long tail |

A float needs up to 64 bits to be compared and returned exactly. The build detects a decimal scale or a common step. With 250,000
distinct values, cents take 18 bits, whole seconds 18, float32 values 28 and other floats 57.
