export default {
  dialect: "turso",
  schema: "drizzle.schema.js",
  dbCredentials: { url: process.env.DATABASE_URL, authToken: process.env.DATABASE_TOKEN },
};
