# Sentinel named a full gateway

**Who found it.** An independent model that checked a record of clients' requests against the promises.

**How it showed.** Idle pools took all connections of one gateway. Sentinel went on naming it to a host that it turned away, beside an empty gateway that took writes.

**The cause.** A gateway told its siblings that it accepted clients whenever it listened.

**The fix.** Its health also says whether it has been full in the last minute, by the rule that the listener uses, and which hosts it has turned away for having too many connections. Such a gateway goes to the back of a host's ranking.

Three simpler rules were weighed and not built:

- Going by the room of the moment would flap, since clients that move free their connections and would be sent straight back.
- Avoiding a gateway that has turned anybody away would let one greedy host move all the others.
- Treating a full gateway as dead would send the clients that it serves to one that is cut off.

**The tests.** `TestAGatewayWithoutRoomForAHostIsItsLastChoice` and `TestAGatewayTellsItsSiblingsForWhomItLacksRoom`.

**The cost.** When a gateway fills, its subscribers are told to move, and to move back a minute after it was last full. Each move closes their connections. Nothing is added to the path of a command.
The health is JSON on the admin address. An older gateway ignores the two new fields, and is taken to have room.

Index: availability | Sentinel named a gateway that took no connections
