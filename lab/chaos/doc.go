// Package chaos runs real node and client processes under faults, and checks what the clients saw.
//
// Every kind of run goes the same way:
//
//  1. It starts a cluster, and a history that has the faults. Each client process records a history of its own.
//  2. A script starts clients and injects faults. What the seed draws is the same every time, but the machine's timing is not.
//  3. One checker judges all the histories together. A run also fails for what no history shows, such as a node that ends by itself.
//
// The scripts are:
//
//	Run       the ledger's work under faults of every kind, which overlap. Every connection passes through a proxy.Network
//	Audit     random calls and scenes under one fault at a time, each of which may cost only so much
//	Flood     the same calls, at owners that are starved of CPU and flooded, while connections break
//	Failover  what the loss of one owner costs the bystanders
//	Rolling   a restart of every node during a settlement, which must cost nothing
package chaos
