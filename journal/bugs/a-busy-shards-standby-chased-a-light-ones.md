# A busy shard's standby chased a light one's for ever

Ids: none (found later). State: fixed.

**Found by** `TestMovesAmongPlacesComeToAnEnd` with fresh seeds, in about one case of 20,000.

**How it showed.** Under a steady load, every review replaced standbys, so their shards would have been copied once a second.

**Cause.** A light shard's standby left a node for the load that it might inherit. A busy shard's then followed it for the sake of the counts.

**Fix.** A busy shard's standby is replaced only for distance or load. 400,000 fresh cases then passed.

**Test.** `TestABusyShardsStandbyDoesNotChaseALightOnes` in `internal/cluster/balance`.
