# A phone could find a stranger's plate from its number

Status: fixed. **Found by** a review of the manual against the code.

**How it showed.** A phone's stream left out `vehicle_name`, but had the name's number. That is a public SHA-256, so trying every plate gives the name.

**Cause.** The number was taken to hide the name.

**Fix.** A token without `paths` gets an alias for each number from 2^62 up, in every form of the stream. It is an HMAC under the issuing token's secret and the ride. So all servers, renewed tokens and a successor give the same one with nothing stored, and two rides' cannot be linked.

| Option | Why not |
| --- | --- |
| Key the names' numbers themselves | The hash is documented, and Kafka's sink and stored data rely on it |
| Aliases for small plain numbers too | They hide no name, and apps that show them would break for no gain there |
| A claim that asks for aliases | The default would still leak |
| Sort ties by alias | A backend could no longer tell by rank which vehicle a phone means. A tie shows only which of two hashes is less. |

**Cost.** An app cannot compare such a match with a number that it knows. Aliases change if another backend's token issues the phone's. Each such event is decoded, and takes an HMAC for each match; that was not measured.

**Test.** `NamesForPhonesTest.norItsNumberButAnAliasThatLastsOneRide`.
