package query

import (
	"sync"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// These bound a Cache, whose templates may come from anyone. A plan can take many times the bytes of its template.
const (
	maxCachedPlans         = 256
	maxCachedTemplateBytes = 4 * MaxTemplateBytes
)

// Cache holds recent plans. The zero Cache is ready for use, and is safe for concurrent use.
type Cache struct {
	mutex                    sync.RWMutex
	plans                    map[trie.Hash]map[string]*Plan
	planCount, templateBytes int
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
	if c.plans == nil || c.planCount == maxCachedPlans || c.templateBytes+len(template) > maxCachedTemplateBytes {
		c.plans, c.planCount, c.templateBytes = map[trie.Hash]map[string]*Plan{}, 0, 0
	}
	if c.plans[s.Hash] == nil {
		c.plans[s.Hash] = map[string]*Plan{}
	}
	c.plans[s.Hash][string(template)] = plan
	c.planCount, c.templateBytes = c.planCount+1, c.templateBytes+len(template)
	return plan, nil
}
