package query

import (
	"sync"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// maxCachedPlans bounds a Cache, whose templates may come from anyone.
const maxCachedPlans = 256

// Cache holds recent plans. The zero Cache is ready for use, and is safe for concurrent use.
type Cache struct {
	mutex     sync.RWMutex
	plans     map[trie.Hash]map[string]*Plan
	planCount int
}

// GetPlan returns NewPlan of its arguments. It allocates nothing if the plan is cached.
func (c *Cache) GetPlan(s *schema.Schema, template []byte) (*Plan, error) {
	c.mutex.RLock()
	plan := c.plans[s.Hash][string(template)]
	c.mutex.RUnlock()
	if plan != nil {
		return plan, nil
	}
	plan, err := NewPlan(s, template)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.planCount%maxCachedPlans == 0 {
		c.plans = map[trie.Hash]map[string]*Plan{}
	}
	if c.plans[s.Hash] == nil {
		c.plans[s.Hash] = map[string]*Plan{}
	}
	c.plans[s.Hash][string(template)] = plan
	c.planCount++
	return plan, nil
}
