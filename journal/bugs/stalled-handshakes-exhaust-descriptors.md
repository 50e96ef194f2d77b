# Handshakes with a stalled store took every descriptor

**Found by** an independent check of the documented limits.

**Symptom.** With a limit of 1,024, a paused HTTPS store and 40 waiting lookups, the node could accept no connection, for any index.

**Cause.** After 200 ms a handshake stopped counting, so that another address could be tried. It kept its socket for 10 s, outside any budget: 50 for each waiting request.

**Fix.** A handshake stops counting only if it gets the permit of an idle connection, and takes none of the last half. Otherwise it stands in for a waiting request's connection: it ends when no request needs it, or after 2 s. One pool takes at most three quarters of the permits for requests. `DescriptorUse` has all shares.

Cancelling every handshake at 200 ms would be simpler, but a distant store would never complete one.

**Test.** `stalled_handshakes_take_at_most_half_of_the_spare_descriptors`.

**Cost.** Under a limit of 87,000, the requests to one store get 3/32 of it instead of an eighth. The shares of `object_store` are still for each client, so that a stalled table store cannot block the index store; many busy stores can exceed their sum.
