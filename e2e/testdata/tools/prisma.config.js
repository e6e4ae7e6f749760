import { PrismaLibSQL } from "@prisma/adapter-libsql";

export default {
  experimental: { adapter: true },
  engine: "js",
  schema: "schema.prisma",
  adapter: async () => new PrismaLibSQL({ url: process.env.DATABASE_URL, authToken: process.env.DATABASE_TOKEN }),
};
