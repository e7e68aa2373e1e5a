package clientflow

import "github.com/ledgerlog/ledgerlog/internal/front/streamcodec"

const (
	// retryCost is the tokens that it costs to send one item again. An answered item earns one.
	retryCost = 10
	// initialTokens lets a new client retry 256 items.
	initialTokens = 256 * retryCost
	// maxTokens lets a client save up for two batches of the largest size.
	maxTokens = 2 * streamcodec.MaxOps * retryCost
	// maxAttempts is how often a batch may be refused as overloaded before its calls fail.
	maxAttempts = 4
)

// A RetryBudget is a token bucket that responses fill and retries drain, like gRPC's retry
// throttling. It keeps the items that are sent again to a tenth of the items that were
// answered, after a small initial allowance. That is enough to carry a call through a brief
// overload, and too little to prolong one.
//
// The budget pays for two things: retries after a refusal for overload, and hedges.
// A batch whose outcome is in doubt is retried whatever the budget holds.
type RetryBudget struct{ tokens int }

// NewRetryBudget returns a budget that holds the initial allowance.
func NewRetryBudget() RetryBudget { return RetryBudget{tokens: initialTokens} }

// Earn credits the budget for items that were answered.
func (b *RetryBudget) Earn(items int) { b.tokens = min(b.tokens+items, maxTokens) }

// Spend pays for sending items again. If it can't pay for them all, it takes nothing and
// returns false.
func (b *RetryBudget) Spend(items int) bool {
	cost := items * retryCost
	if cost > b.tokens {
		return false
	}
	b.tokens -= cost
	return true
}

// SpendOnRefused is [RetryBudget.Spend] for a batch that was refused as overloaded, after
// this many attempts. It also returns false once the batch has used all its attempts.
func (b *RetryBudget) SpendOnRefused(items, attempts int) bool {
	return attempts < maxAttempts && b.Spend(items)
}
