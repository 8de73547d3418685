package main

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/agnivade/levenshtein"
	"github.com/redis/go-redis/v9"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/trace"
)

const (
	cacheTTL = 30 * time.Second
	pageSize = 10
)

type product struct {
	ID          int     `json:"id"`
	Description string  `json:"description"`
	Score       float64 `json:"score"`
}

func (a *application) getProduct(request *http.Request) (any, error) {
	id, err := strconv.Atoi(request.PathValue("id"))
	if err != nil {
		return nil, rejectionError(http.StatusBadRequest)
	}
	description, err := a.loadDescription(request.Context(), id)
	if err != nil {
		return nil, err
	}
	rating, err := a.loadRating(request.Context(), id)
	return product{ID: id, Description: description, Score: rating}, err
}

// loadDescription reads through the cache, and tolerates its failures.
func (a *application) loadDescription(ctx context.Context, id int) (string, error) {
	key := "product:" + strconv.Itoa(id)
	description, err := a.redis.Get(ctx, key).Result()
	if err == nil {
		return description, nil
	}
	if !errors.Is(err, redis.Nil) {
		slog.WarnContext(ctx, "cache read failed", "error", err)
	}
	err = a.database.QueryRowContext(ctx, "SELECT description FROM products WHERE id = $1", id).Scan(&description)
	if errors.Is(err, sql.ErrNoRows) {
		return "", rejectionError(http.StatusNotFound)
	} else if err != nil {
		return "", err
	}
	if err := a.redis.Set(ctx, key, description, cacheTTL).Err(); err != nil {
		slog.WarnContext(ctx, "cache write failed", "error", err)
	}
	return description, nil
}

func (a *application) loadRating(ctx context.Context, id int) (rating float64, err error) {
	const query = "SELECT coalesce(avg(stars), 0) FROM reviews WHERE product_id = $1"
	err = a.database.QueryRowContext(ctx, query, id).Scan(&rating)
	return rating, err
}

func (a *application) searchProducts(request *http.Request) (any, error) {
	ctx := request.Context()
	category, categoryErr := strconv.Atoi(request.FormValue("category"))
	userID, userErr := strconv.Atoi(request.FormValue("user"))
	if categoryErr != nil || userErr != nil {
		return nil, rejectionError(http.StatusBadRequest)
	}
	ranker := "default"
	if userID%100 < mustReadSettings().FuzzyRankerPercent {
		ranker = "fuzzy"
	}
	trace.SpanFromContext(ctx).SetAttributes(
		attribute.String("search.ranker", ranker), attribute.Int("search.category", category))
	products, err := a.listProducts(ctx, category)
	if err != nil {
		return nil, err
	}
	if a.version == "1.5.0" { // This release sorts by rating, with one query per product.
		for index := range products {
			products[index].Score, err = a.loadRating(ctx, products[index].ID)
			if err != nil {
				return nil, err
			}
		}
	}
	if ranker == "fuzzy" {
		for index := range products {
			for _, other := range products {
				distance := levenshtein.ComputeDistance(products[index].Description, other.Description)
				products[index].Score -= float64(distance)
			}
		}
	}
	slices.SortFunc(products, func(left, right product) int { return cmp.Compare(right.Score, left.Score) })
	slog.InfoContext(ctx, "search completed", "matches", len(products))
	return products[:min(pageSize, len(products))], nil
}

func (a *application) listProducts(ctx context.Context, category int) ([]product, error) {
	rows, err := a.database.QueryContext(ctx, "SELECT id, description FROM products WHERE category = $1", category)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	var products []product
	for rows.Next() {
		var row product
		if err := rows.Scan(&row.ID, &row.Description); err != nil {
			return nil, err
		}
		products = append(products, row)
	}
	return products, rows.Err()
}
