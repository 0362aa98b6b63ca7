package traffic

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/mysql/sqlclient"
)

const (
	ordersDatabase = "store"

	ordersPerCustomer, ordersPerProduct = 10, 20
	maximumItemCount                    = 5
	// With the other columns, an order has about 3,750 bytes.
	orderNoteSize, orderInstructionsSize = 3000, 500

	insertOrdersPrefix = "INSERT INTO `orders` (`id`, `customer_id`, `reference`, `status`, `total_cents`, `lock_version`, `created_at`, `attributes`, `note`) VALUES "
	insertItemsPrefix  = "INSERT INTO `order_items` (`order_id`, `product_id`, `quantity`, `price_cents`) VALUES "
)

var ordersSchema = []string{
	"CREATE DATABASE " + ordersDatabase, "USE " + ordersDatabase,
	`CREATE TABLE customers (id BIGINT PRIMARY KEY, email VARCHAR(100) NOT NULL UNIQUE, name VARCHAR(100) NOT NULL,
		spent_cents BIGINT NOT NULL, preferences JSON NOT NULL)`,
	"CREATE TABLE products (id BIGINT PRIMARY KEY, name VARCHAR(100) NOT NULL, price_cents BIGINT NOT NULL, description TEXT NOT NULL)",
	`CREATE TABLE orders (id BIGINT AUTO_INCREMENT PRIMARY KEY, customer_id BIGINT NOT NULL, reference BIGINT NOT NULL UNIQUE,
		status VARCHAR(20) NOT NULL, total_cents BIGINT NOT NULL, lock_version INT NOT NULL, created_at DATETIME(6) NOT NULL,
		attributes JSON NOT NULL, note TEXT NOT NULL, KEY (customer_id), KEY (status, created_at), FOREIGN KEY (customer_id) REFERENCES customers (id))`,
	`CREATE TABLE order_items (id BIGINT AUTO_INCREMENT PRIMARY KEY, order_id BIGINT NOT NULL, product_id BIGINT NOT NULL, quantity INT NOT NULL,
		price_cents BIGINT NOT NULL, FOREIGN KEY (order_id) REFERENCES orders (id), FOREIGN KEY (product_id) REFERENCES products (id))`,
}

// orderData derives the values of rows from their keys, so that a client can check what it reads.
type orderData struct {
	seed                                    uint64
	orderCount, customerCount, productCount int64
	// corpus is words with skewed frequencies. It compresses about as well as prose.
	corpus string
}

func newOrderData(seed uint64, orderCount int64) orderData {
	const corpusSize, wordCount = 4 << 20, 5000
	random := rand.New(rand.NewPCG(seed, 0))
	words := make([][]byte, wordCount)
	for i := range words {
		for range 2 + random.IntN(8) {
			words[i] = append(words[i], byte('a'+random.IntN(26)))
		}
	}
	var corpus []byte
	for ranks := rand.NewZipf(random, 1.2, 2, wordCount-1); len(corpus) < corpusSize; {
		corpus = append(append(corpus, words[ranks.Uint64()]...), ' ')
	}
	return orderData{seed, orderCount, 1 + orderCount/ordersPerCustomer, 1 + orderCount/ordersPerProduct, string(corpus)}
}

func (d orderData) getText(key int64, size int) string {
	offset := uint64(key) * 0x9e3779b97f4a7c15 % uint64(len(d.corpus)-size)
	return d.corpus[offset:][:size]
}

func getPriceCents(productID int64) int64 { return 100 + productID*7919%20_000 }

func formatEmail(customerID int64) string { return fmt.Sprintf("customer%d@example.com", customerID) }

type orderItem struct{ productID, quantity int64 }

func (d orderData) drawItems(random *rand.Rand) []orderItem {
	items := make([]orderItem, 1+random.IntN(maximumItemCount))
	for i := range items {
		items[i] = orderItem{drawScatteredID(random, d.productCount), 1 + random.Int64N(4)}
	}
	return items
}

// drawScatteredID gives a fifth of the IDs two thirds of the draws, and a hundredth a third. The busy IDs are not adjacent.
func drawScatteredID(random *rand.Rand, count int64) int64 {
	const prime = 2_147_483_647
	x := random.Float64()
	return 1 + int64(x*x*x*x*float64(count))*prime%count
}

func computeTotalCents(items []orderItem) (totalCents int64) {
	for _, item := range items {
		totalCents += item.quantity * getPriceCents(item.productID)
	}
	return totalCents
}

// formatOrder returns a row for insertOrdersPrefix.
func (d orderData) formatOrder(id string, customerID, reference int64, items []orderItem) string {
	return fmt.Sprintf(`(%s, %d, %d, 'placed', %d, 0, NOW(6), '{"revision": 0, "gift": false, "tags": ["web", "standard"], `+
		`"address": {"street": "%s", "zip": %d}, "instructions": "%s"}', '%s')`, id, customerID, reference, computeTotalCents(items),
		d.getText(customerID, 40), customerID%100_000, d.getText(reference+1, orderInstructionsSize), d.getText(reference, orderNoteSize))
}

// formatItems returns rows for insertItemsPrefix.
func formatItems(orderID int64, items []orderItem) string {
	rows := make([]string, len(items))
	for i, item := range items {
		rows[i] = fmt.Sprintf("(%d, %d, %d, %d)", orderID, item.productID, item.quantity, getPriceCents(item.productID))
	}
	return strings.Join(rows, ", ")
}

func (d orderData) prepare(ctx context.Context, writer sqlclient.Endpoint) error {
	if err := harness.Execute(ctx, writer, ordersSchema...); err != nil {
		return err
	}
	newRandom := func(orderID int64) *rand.Rand { return rand.New(rand.NewPCG(d.seed, uint64(orderID))) }
	return errors.Join(
		insertInParallel(ctx, writer, "INSERT INTO customers VALUES ", d.customerCount, func(id int64) string {
			return fmt.Sprintf(`(%d, '%s', '%s', 0, '{"language": "en", "interests": "%s"}')`, id, formatEmail(id), d.getText(id, 30), d.getText(id, 200))
		}),
		insertInParallel(ctx, writer, "INSERT INTO products VALUES ", d.productCount, func(id int64) string {
			return fmt.Sprintf("(%d, '%s', %d, '%s')", id, d.getText(id, 40), getPriceCents(id), d.getText(id, 400))
		}),
		insertInParallel(ctx, writer, insertOrdersPrefix, d.orderCount, func(id int64) string {
			random := newRandom(id)
			items := d.drawItems(random)
			return d.formatOrder(fmt.Sprint(id), 1+random.Int64N(d.customerCount), random.Int64(), items)
		}),
		insertInParallel(ctx, writer, insertItemsPrefix, d.orderCount, func(id int64) string { return formatItems(id, d.drawItems(newRandom(id))) }),
		harness.Execute(ctx, writer, "USE "+ordersDatabase, "ANALYZE TABLE customers, products, orders, order_items"))
}

func insertInParallel(ctx context.Context, writer sqlclient.Endpoint, statementPrefix string, count int64, formatRows func(id int64) string) error {
	const idsPerStatement = 250
	pool := writer.Open(ordersDatabase)
	defer pool.Close()
	connectionCount := min(16, 2*runtime.NumCPU())
	pool.SetMaxIdleConns(connectionCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(connectionCount)
	for firstID := int64(1); firstID <= count && ctx.Err() == nil; firstID += idsPerStatement {
		group.Go(func() error {
			var rows []string
			for id := firstID; id < firstID+idsPerStatement && id <= count; id++ {
				rows = append(rows, formatRows(id))
			}
			_, err := pool.ExecContext(ctx, statementPrefix+strings.Join(rows, ", "))
			return err
		})
	}
	return group.Wait()
}
