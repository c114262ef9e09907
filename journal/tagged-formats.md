# Formats that can change

## The problem

In 0.1.0 the format of a message or a record was the order of the fields in a C++ struct. One more field made every stored record
unreadable, and a record that did not parse passed for a wiped disk. The disk format had reached 5 and the wire 7, with no migration.
The version that TLS negotiated was thrown away, and every build printed 0.1.0.

## Messages and records

| option | why, or why not |
| --- | --- |
| Use protobuf's classes throughout | The simulator's liars and the hostile tests find fields by reflection on plain structs, and the logic wants maps, sets and `==`. Not built |
| Write a conversion for each struct | Two functions for each of about fifty structs, and a forgotten line silently drops a field. Not built |
| **Bind structs to schemas by reflection** | One header and three small files. A new field is a line in the struct and a line in the schema. A different number of fields stops the first test |

The binding goes by order, since Boost.PFR knows no names. So two fields of one type could be swapped unnoticed, and the tests name the fields.

These are CPU times of one core of a busy 32-core EPYC machine, in three alternating runs.

| | bytes before; after | untagged | tagged, first try | tagged, as kept |
| --- | --- | --- | --- | --- |
| write a `ChainReply`, µs | 56; 66 | 0.19, 0.23, 0.13 | 0.69, 1.23, 1.09 | 0.79, 0.44, 0.49 |
| read it, µs | | 0.17, 0.19, 0.15 | 0.85, 0.92, 1.50 | 1.14, 0.80, 0.74 |
| write the `custody` record of 1,000 members, ms | 122,324; 135,407 | 0.26, 0.32, 0.21 | 0.98, 1.79, 1.53 | 0.84, 0.49, 0.52 |

The first try asked for a message's reflection and descriptor at every field, and each such call passes a `call_once`. The kept one asks once
for each message, and also pays for the check below. A message costs about a microsecond more, and they are rationed for each peer. The record
is now encoded by the worker that writes it, so the engine's thread does less than before.

**A wrong guess: that protobuf's memory follows its input.** Its parser (3.21) reserves what a string's length claims before it finds
the input too short. The fault simulator's seed 317 made a node reserve 10 MB with one small message. `schema/lengths` now walks the lengths first.

**Unknown fields on disk are dropped, not kept.** After a rollback, the older release changes the fields that it knows. A kept field would be stale beside
them, and the next upgrade would believe it. An absent one already has a meaning: what the older release did. What must not be lost waits for a feature level.

## Heartbeats and notes

Every pair exchanges these all the time, and their period is set so that they take 1% of the narrowest link. Commit c393e5fd has the comparison.
Both forms carry the same rounded quantities. The time is to write and read one, over six runs.

| with a note, after an hour | packed | protobuf | packed, with a version |
| --- | --- | --- | --- |
| from a hub (every member, up to 96) | **81 bytes**; 452 to 889 ns | 122 bytes; 569 to 1,067 ns | 91 bytes |
| from another member | **68 bytes**; 363 to 710 ns | 90 bytes; 397 to 742 ns | 78 bytes |

We expected protobuf to lose on CPU, but the difference is within the noise. It loses on bytes: most values have two, and a tag adds one or two.
With the 51 bytes of IP, UDP and the seal, a hub's packet would grow by 31%. So the core stays packed, and one flag announces tagged extensions, which cost nothing while there are none.

## The negotiated version

TLS agrees on a wire format, but among a thousand members most pairs talk through hubs and never shake hands. So the version that the protocol goes by travels
in heartbeats. Sending it always would cost ten bytes each. Sending it until the peer echoes a heartbeat is wrong: a restarted peer can echo one that lacked it.
So the receiver says when it lacks it, and a quiet network sends none. It first overfilled the largest heartbeat by four bytes, and now waits while a note is that large.

An unknown frame cannot be skipped without a length, and a length on every frame would cost each chunk a byte or two. Only the types kept for later releases have one.

## The roster

A roster is not protobuf. People hold it as TOML, and its digest is worked out from that, so its bytes must be canonical. Format 5 is format 4 with a feature level and the
heartbeats' extensions. The level comes right after the network's id, and is judged after the governors' signatures: one member cannot make the others ask for an upgrade.
Level 0 *is* format 4, so an old chain goes on unchanged until its governors raise the level, as with Kafka's metadata version.
