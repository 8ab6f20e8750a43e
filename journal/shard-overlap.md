# Overlapping shards and the home of a query

## Problem

On 40 VMs with a round trip of 2.4 ms, a query took three round trips and the goodput was 0.
