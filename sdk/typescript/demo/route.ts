// The URL's fragment selects the feed: #topic=NAME, #author=NAME or #liked.

export type Route = { readonly topic: string } | { readonly author: string } | { readonly liked: true };

export function parseRoute(fragment: string, defaultTopic: string): Route {
  const parameters = new URLSearchParams(fragment.slice(1));
  const author = parameters.get("author");
  const topic = parameters.get("topic");
  if (author) return { author };
  if (parameters.has("liked")) return { liked: true };
  return topic ? { topic } : { topic: defaultTopic };
}

export function formatRoute(route: Route): string {
  return "liked" in route ? "#liked" : `#${new URLSearchParams(route).toString()}`;
}

export function getRouteLabel(route: Route): string {
  if ("liked" in route) return "Liked";
  return "topic" in route ? `#${route.topic}` : `@${route.author}`;
}
