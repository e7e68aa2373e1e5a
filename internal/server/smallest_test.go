package server

import (
	"context"
	"errors"
	"reflect"
	"sort"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
)

// A numericKey is a size, a duration or a count in the configuration.
type numericKey struct {
	name  string
	index []int // for [reflect.Value.FieldByIndex]
}

// numericKeys finds the keys by reflection, so that a new key is tested without a change here.
func numericKeys() (keys []numericKey) {
	for table := range reflect.TypeFor[config.Cluster]().Fields() {
		if table.Type.Kind() != reflect.Struct || table.Name == "Debug" {
			continue
		}
		for field := range table.Type.Fields() {
			key := numericKey{table.Name + "." + field.Name, []int{table.Index[0], field.Index[0]}}
			if field.Type == reflect.TypeFor[config.Duration]() {
				key.index = append(key.index, 0)
				keys = append(keys, key)
			} else if reflect.Zero(field.Type).CanInt() {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// minimize sets the key to the smallest positive value with which a replica would start.
func (k numericKey) minimize(t *testing.T, c *config.Cluster) {
	value := reflect.ValueOf(c).Elem().FieldByIndex(k.index)
	accepts := func(n int) bool {
		value.SetInt(int64(n))
		_, err := FoundingSettings(c)
		return err == nil && c.Validate() == nil
	}
	accepted := 1
	for !accepts(accepted) {
		accepted *= 2
		if accepted < 0 {
			t.Fatalf("%s accepts no power of two", k.name)
		}
	}
	smallest := 1 + sort.Search(accepted-1, func(i int) bool { return accepts(i + 1) })
	value.SetInt(int64(smallest))
	t.Logf("%s = %d", k.name, smallest)
}

func TestAClusterWorksWithTheSmallestAcceptedSettings(t *testing.T) {
	cases := map[string][]numericKey{"all": numericKeys()}
	for _, key := range numericKeys() {
		cases[key.name] = []numericKey{key}
	}
	// All replicas share this process's garbage collector. Under the race detector, a hundred of them stop each other for seconds.
	turns := make(chan struct{}, 4)
	for name, keys := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			turns <- struct{}{}
			t.Cleanup(func() { <-turns })
			c := foundWith(t, func(c *config.Cluster) {
				for _, key := range keys {
					key.minimize(t, c)
				}
			})
			c.openAccounts(20)
			c.stops[2]()
			c.dirs[2] = t.TempDir()
			c.start(2)
			c.awaitReady()
			c.openAccounts(20)
		})
	}
}

func (c *cluster) openAccounts(count int) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), 2*time.Minute)
	defer cancel()
	expires := c.config.Log.RetainSize != 0 || c.config.Log.RetainAge.Duration != 0
	for range count {
		id := client.NewID()
		_, err := c.client.OpenAccount(ctx, id, "EUR", 0)
		// One election can outlast the smallest duplicate window. The client must then not resend by itself,
		// since a transfer could run twice. An opening is safe to repeat, because accounts never expire.
		for expires && errors.Is(err, client.ErrStale) && ctx.Err() == nil {
			_, err = c.client.OpenAccount(ctx, id, "EUR", 0)
		}
		c.must(err)
	}
}
