package devcluster

import (
	"context"
	"fmt"
	"slices"

	"paddock/api"
	"paddock/client"
)

func (c *Cluster) admin() (*client.Client, error) {
	return client.New(client.Config{URLs: c.URLs(), Token: c.AdminToken})
}

// SetCommitDisks changes that setting, unless disks is 0.
func (c *Cluster) SetCommitDisks(ctx context.Context, disks int) error {
	if disks == 0 {
		return nil
	}
	admin, err := c.admin()
	if err != nil {
		return err
	}
	defer admin.Close()
	return admin.SetSettings(ctx, api.Settings{CommitDisks: disks})
}

// encrypt puts the default group under a master key, unless that is "".
func (c *Cluster) encrypt(ctx context.Context, master string) error {
	if master == "" {
		return nil
	}
	admin, err := c.admin()
	if err != nil {
		return err
	}
	defer admin.Close()
	_, err = admin.EncryptGroup(ctx, api.DefaultGroup, master)
	return err
}

// AddStoreGroups makes the cluster use the stores after the first group. Their slots move to them in
// the background.
func (c *Cluster) AddStoreGroups(ctx context.Context) error {
	admin, err := c.admin()
	if err != nil {
		return err
	}
	defer admin.Close()
	var names []string
	for _, n := range c.Role("store") {
		names = append(names, n.Name)
	}
	for group := range slices.Chunk(names[min(c.GroupSize, len(names)):], c.GroupSize) {
		if err := admin.AddStoreGroup(ctx, group); err != nil {
			return fmt.Errorf("adding stores %v: %w", group, err)
		}
	}
	return nil
}
