// Package readmodel is a model-based test of every read. It builds a random ledger on real replicas, and asks a replica and a
// front for all of it, as each role and as each party. It asks again after an import, an upgrade, expiry and each restore.
//
//	go test ./internal/testing/readmodel [-seeds N] [-first-seed N]
//
// Package books judges each record. model_test.go and sight_test.go derive the answers from those records, by the rules of the
// schema and the manual. When the test fails, find out whether the product or the manual is wrong, and never fit the model to an answer.
//
// A seed fixes the operations and the questions, but not the times. Journal: journal/every-read-against-a-model.md.
package readmodel
