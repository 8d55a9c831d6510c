# Patching Garage, instead of working around it

**The problem.** Garage 2.5 has [two faults](stores.md#garage-can-lose-an-acknowledged-blob) that [lose blobs](old-disks-and-power-cuts.md), and one that makes it slow. We met them with two preloaded C libraries, and with
"spare names" in our client, so that no object was ever overwritten. Every S3 paid for those: a HEAD before each PUT, and a listing after each 404. They also left a race. A leader that froze between
its HEAD and its PUT could overwrite its successor's blob, and if that PUT was cut off, both were gone.

| option | |
|---|---|
| Keep the workarounds behind a flag | The race stays, and there are two ways to write a blob. Not built. |
| Ship another store | SeaweedFS passes the laws of blobs as it is. But our tests of old disks and power cuts know Garage's files, so nothing showed that it would pass those. |
| **A source patch** | About 40 lines. The libraries and the spare names went, and a put is one request everywhere. |

Four tests fail on a stock Garage with this client, and pass on the patched one: the power cut, and three that cut PUTs off.

Medians in ms from `examples/store_latency.rs` (last in adb0a20), in turn, at a load of 23 to 27. The client is the new one in both columns, so the HEAD that it saves is not in these figures.

| put | preloaded libraries | patched |
|---|---|---|
| 1 KB | 5.1, 5.1 | 4.7, 4.7 |
| 50 KB | 18.3, 18.0 | 15.3, 17.5 |
| 1 MB | 26.4, 27.4 | 19.6, 24.5 |
| 8 MB | 74, 83 | 54, 70 |
| 1,024 of 16 KB | 7,784, 7,439 | **7,994, 8,690** |
| 256 of 2 MB | 4,085, 4,338 | 3,740, 4,080 |

**The price** is that a stock Garage is now less safe than it was. So the patched one has another name, and `doctor` refuses the stock one.

**A wrong guess.** `doctor` was to find that out by cutting 128 PUTs off. Against one stock node with no fsync it passed 3 times of 3: the window is too short. The patch now changes the words
with which Garage refuses an anonymous request, and `doctor` reads those. That failed the stock node at once. It was tried by hand, since the tests install no stock Garage.

**SeaweedFS** differed in one thing: it lists a folder for about two minutes after its last blob is deleted. Nothing of ours needs the folder to go at once.
