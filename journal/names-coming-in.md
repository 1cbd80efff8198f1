# Names in requests and files

Fleets name their vehicles with plates, UUIDs and serial numbers. The question in each input is which text is a name, since a wrong guess splits one vehicle or merges two.

| Input | Decision | What lost |
| --- | --- | --- |
| A JSON string | Anything but plain digits is a name | Reading `"5.0"` as 5, as before: Kafka and URLs would disagree |
| A CSV cell | The forms that programs give a number stay numbers, or stay refused | One rule for all: pandas writes `5.0`, and every id that a spreadsheet has cut to `1.23457E+18` would be one vehicle. So would every `-1`. |
| A CSV name that is not UTF-8 | The file is refused | Passing it on: in Latin-1, `Bär` and `Bör` decode alike |
| `exclude` with a plate such as `AB 123` | Refused if the recording has that name, with its number as the cure | Quotes inside the cell, which a CSV reader takes for its own |
| `vehicle_name` beside a number under 2^62 | Ignored | Refusing the disagreement: release 0.6.0 ignored the field, so a fleet that labels its numbers would lose every position |

The binary form has the numbers and then the names, so the first part is read as before. The gateway hashes each name once and compares. Bytes that are no UTF-8 decode to another name, and so fail that same comparison.

These are nanoseconds to read and check one position of 4,000, with UUIDs for names. Each is the range of three runs that took turns with release 0.6.0, on shared cores.

| Body | 0.6.0 | Now |
| --- | ---: | ---: |
| Binary, numbers | 10.3 to 10.9 | 10.5 to 11.5 |
| JSON, numbers | 201 to 233 | 216 to 220 |
| JSON, numbers, with a time and an accuracy | 320 to 369 | 417 to 472 |
| JSON, names | | 527 to 569 |
| Binary, names, with a string for each | | 276 to 290 |

Those strings were a named city's largest cost, so names in ASCII are now hashed straight from the body. That took 181 to 235 ns, in later runs in which the machine was busier and binary numbers took 12 to 15.

A recording keeps one string for each name, and attaches them as each tick is read. `check` compares the names of every result too.
