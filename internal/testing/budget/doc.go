// Package budget is a performance regression test that counts work, and never measures time.
//
// It sends fixed batches through the Go client, TLS, the API server and five replicas, in virtual time. Then it compares
// what they cost with budgets.txt. Start with TestBudgets. The rig stands in for packages node and transport, and for the disk.
package budget
