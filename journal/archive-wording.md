# How does an archive tell an agent what it lacks?

**Problem.** An agent who asked the page for yesterday read "/srv/evidence is missing ticks 1799500000 to 1799500600". The same words serve `incident`, whose operator does want ticks and folders. About fifteen refusals and the report name ticks, some within lists of clauses.

The options were weighed by reading the code. Only the chosen one was built.

| Option | Verdict |
| --- | --- |
| Replace "ticks N to M" in the finished text, on the page or the server | A ride may be named `tick 5`, and each new message would have to fit the pattern |
| Give each refusal a code and fields, and let the page word it | Every sentence twice, and nothing for `incident` or other callers |
| Pass a formatter through the classes that find a ride | A parameter on a dozen methods that have no other use for it |
| **Keep a refusal's parts typed, and word them at the door** | Chosen. `Phrase` holds runs of ticks, folders and options, and `Wording` puts them. |

The zone is the offset of the question's `from`, so the API needs no new parameter, and `incident` gains the same. The page used to send UTC, and now sends its offset. That also settles which of the autumn's two hours is meant. A time on the other side of a change of clocks is then an hour off the agent's own, so every time is printed with its offset.

A first version named the record's end whenever a question reached past it. That hid an earlier gap, and sent the agent to a second refusal, so the earliest fault is named first.
