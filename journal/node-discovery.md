# Finding the nodes

## Problem

A client used only the addresses that it was given. Every added node meant a new configuration for every
application, and behind one load balancer a client lost its routing, so most queries took a further hop.

| Option | Assessment |
| --- | --- |
| Resolve all records of a DNS name | Needs a headless service, and a certificate that has the shared name as well |
| Ask a controller | Applications would need a second address, and would depend on a leader |
| Add the members to each placement | The placement is read twice a second for each index, and not at all by a client that only writes |
| A call that any node answers from its view | Chosen: one call in 2 s for each client thread |

None was measured; the call has about 50 bytes for each node.

## Rules

- **A node that a listed address leads to is not contacted otherwise.** That keeps NAT and proxies working. While a
  listed address is down, its node is tried at the advertised one, since it may have moved.
- **Each thread discovers by itself**, because a load balancer gives each thread's connection another node.
- **A discovered node must report the cluster id of the listed ones** before it gets a request. Through a tunnel,
  `127.0.0.1:7001` can be a node of the developer's own cluster, with the same node id and index name. Nodes of 0.4.0 report no
  id, so they are used only if listed.
- **Every connection is checked**, for writes too. A check every 5 s let a channel reconnect to another cluster's node that had taken
  over the address, and return its answers. A test with fake nodes showed that; one run with real processes did not. The check
  costs a round trip for each connection.
- **The token follows the TLS handshake**, which checks the advertised host name. Without TLS, an address other than
  loopback needs `allow_insecure`, as a listed one does.
- **A connected node stays even if a list omits it**, because the list may come from a node that is cut off.
- **An address that fails is retried after 0.5 to 10 s**, instead of every 0.25 s, so that a refused certificate does not
  make every client repeat handshakes.

The command line does not discover: it gets the nodes from the controller, or uses exactly the configured ones.
